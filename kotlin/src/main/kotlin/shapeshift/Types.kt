package shapeshift

import java.security.SecureRandom
import kotlinx.serialization.SerialName
import kotlinx.serialization.Serializable
import kotlinx.serialization.json.JsonElement
import kotlinx.serialization.json.JsonNull
import kotlinx.serialization.json.JsonObject

/**
 * A call has failed. The code is one with which the server would reject the edit, or else `bad_request`, `closed`, `not_listed`,
 * `upgrade_required`, `wrong_key`, `damaged`, `failed` or `internal`. After `internal` the database is closed, and can be opened again.
 */
class ShapeshiftException(val code: String, message: String) : Exception(message)

/** Names a file by its content. It is what a field of type `file` holds. */
@Serializable
@JvmInline
value class FileRef(val text: String)

private val random by lazy { SecureRandom() }

private const val BASE = 36

/** Returns an id for a new record or item. It starts with the time only so that, sorted, ids are roughly in order of creation. */
fun newId(): String =
    System.currentTimeMillis().coerceAtLeast(0).toString(BASE).padStart(9, '0') + String(CharArray(14) { Character.forDigit(random.nextInt(BASE), BASE) })

/** In every state a device can read and edit. */
@Serializable
enum class State {
    @SerialName("offline") OFFLINE,
    @SerialName("connecting") CONNECTING,
    @SerialName("online") ONLINE,
    @SerialName("needs_auth") NEEDS_AUTH,
    @SerialName("held") HELD,
    @SerialName("upgrade_required") UPGRADE_REQUIRED,
    @SerialName("different_cluster") DIFFERENT_CLUSTER,
}

/** If there is [damage], this launch has had to drop something from the device's file, perhaps an unsent edit. Tell the user. */
@Serializable
data class Status(val state: State = State.CONNECTING, val pending: Int, val error: String? = null, val damage: String? = null)

/** What remains after [Shapeshift.syncOnce]. [damage] is that of [Status]. */
@Serializable
data class Left(
    val done: Boolean,
    val edits: Int,
    val files: Int,
    val state: State = State.CONNECTING,
    val reason: String? = null,
    val damage: String? = null,
)

/** The server's decision on an edit. */
sealed interface Verdict

data object Applied : Verdict

/** The edit has had no effect at all. */
@Serializable
data class Rejected(val code: String, val reason: String = "") : Verdict

/** An edit that the device keeps. Its ops are in the words of the version that wrote it, which may be older than the app. */
@Serializable
data class KeptEdit(
    val key: String,
    val space: String,
    val version: Int,
    val ops: List<JsonObject> = emptyList(),
    @SerialName("verdict") val rejection: Rejected? = null,
    /** An admin has applied it since it was rejected. After a restore it may then have no rejection. */
    val reapplied: Boolean = false,
)

@Serializable
data class Upload(val space: String, val ref: FileRef, val refusal: String? = null)

enum class Side { WON, LOST }

/** Two edits have collided, and this device made one of them. docs/reference/sdk.md explains the fields. */
@Serializable
data class Conflict(
    val key: String,
    val space: String,
    /** `overwrite` or `delete`. */
    val kind: String,
    val collection: String,
    val id: String,
    val record: String? = null,
    val fields: List<String> = emptyList(),
    val lost: Write,
    val won: Write,
    val current: JsonObject? = null,
    val work: List<JsonObject> = emptyList(),
    val rejected: Boolean = false,
    val settled: Boolean = false,
) {
    @Serializable
    data class Write(
        val position: Long? = null,
        val version: Int,
        val subject: String? = null,
        val author: String? = null,
        val deviceTime: String? = null,
        val field: String,
        val value: JsonElement = JsonNull,
        /** What the contested fields would read if this side were kept. */
        val set: JsonObject? = null,
        val omitted: Boolean = false,
    )
}
