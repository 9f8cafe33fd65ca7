package shapeshift

import java.io.File
import java.util.Base64
import kotlin.time.Duration
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.NonCancellable
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.map
import kotlinx.coroutines.withContext
import kotlinx.serialization.json.*

/** An app's version. `shapeshift gen` writes one, with the text of its bundle in parts that are short enough for the JVM. */
open class Schema(internal vararg val parts: String)

/** The settings of [Shapeshift.open]. */
class Options internal constructor() {
    /** The base URLs of nodes. The device moves on to the next when one fails. */
    var urls: List<String> = emptyList()

    /** These are followed, as are all that were followed before and not left. */
    var spaces: List<String> = emptyList()

    /** It is called before each connection, and again before the token expires. If it throws, it is called again later. */
    var token: (suspend () -> String)? = null

    /** Who is using a shared device. Other users' edits wait for them, unseen. */
    var user: String = ""

    /** 32 random bytes, kept in the system's key store, with which to encrypt the device's file. */
    var key: ByteArray? = null

    /** Puts off connecting until [Shapeshift.connect] or [Shapeshift.syncOnce]. */
    var offline: Boolean = false
}

/**
 * A device's database. Any thread may use it, and no call blocks its caller's.
 * A write returns once it is on disk. If its coroutine is cancelled meanwhile, the write may still be made.
 */
class Shapeshift private constructor(private val port: Port) {
    fun space(name: String): Space = Space(port, name)

    /** Each of these flows gives the present value at once, and skips those that its collector is too slow for. */
    val status: Flow<Status> = watch("status")

    /** The user's edits that have no verdict, oldest first. */
    val pending: Flow<List<KeptEdit>> = watch("pending")

    /** They are kept until [retry] or [dismiss]. */
    val rejected: Flow<List<KeptEdit>> = watch("rejected")

    /** The edits that [setAside] or a restore of the cluster has taken out of line. They are kept until [resend] or [dismiss]. */
    val aside: Flow<List<KeptEdit>> = watch("aside")

    val conflicts: Flow<List<Conflict>> = watch("conflicts")

    /** The user's files that the server still lacks. */
    val uploads: Flow<List<Upload>> = watch("uploads")

    private inline fun <reified T> watch(verb: String): Flow<T> = port.watch(verb).map { json.decodeFromJsonElement<T>(it) }

    /** Makes a rejected edit again. One whose code is `writer_forgotten` may have been applied already, so ask its user first. */
    suspend fun retry(edit: KeptEdit): Edit = port.writeEdit("retry") { put("key", edit.key) }

    suspend fun dismiss(edit: KeptEdit) = tell("dismiss") { put("key", edit.key) }

    suspend fun resend(edit: KeptEdit) = tell("resend") { put("key", edit.key) }

    /** Lets the queue go on past a pending edit whose version is not published. */
    suspend fun setAside(edit: KeptEdit) = tell("setAside") { put("key", edit.key) }

    /** Settles a conflict for everybody. It fails as `not_listed` if the conflict has changed since it was listed. */
    suspend fun keep(conflict: Conflict, side: Side): Edit = port.writeEdit("keep") {
        put("key", conflict.key)
        put("lost", side == Side.LOST)
    }

    /** Hides a conflict on this device alone. */
    suspend fun dismiss(conflict: Conflict) = tell("dismissConflict") { put("key", conflict.key) }

    /** Copies a file into the database, and returns what to put in a field. It is uploaded once an edit has named it. */
    suspend fun addFile(file: File, mediaType: String = ""): FileRef = addFile(mediaType) { put("path", file.absolutePath) }

    suspend fun addFile(bytes: ByteArray, mediaType: String = ""): FileRef = addFile(mediaType) { put("bytes", base64(bytes)) }

    private suspend fun addFile(mediaType: String, source: Arguments): FileRef = json.decodeFromJsonElement(
        port.call("addFile") {
            put("mediaType", mediaType)
            source()
        },
    )

    /** Deletes the device's copy of a file, and gives up its upload. */
    suspend fun discardFile(ref: FileRef) = tell("discardFile") { put("ref", ref.text) }

    suspend fun follow(space: String) = tell("follow") { put("space", space) }

    suspend fun leave(space: String) = tell("leave") { put("space", space) }

    suspend fun connect() = tell("connect")

    suspend fun disconnect() = tell("disconnect")

    /** Waits until every edit so far has its verdict, and the device has caught up. It does not connect, or wait for files. */
    suspend fun sync() = tell("sync")

    /** For a background task: connects if need be, syncs edits and files, and disconnects again. To run out of time is no error. */
    suspend fun syncOnce(timeout: Duration): Left =
        json.decodeFromJsonElement(port.call("syncOnce") { put("millis", timeout.inWholeMilliseconds) })

    /** Hands the device to a user. Flows go on, with what that user may see. */
    suspend fun setUser(user: String, token: suspend () -> String) = tell("setUser") {
        put("user", user)
        put("source", port.addSource(token))
    }

    /** Hides the user's spaces and work, and with [remove] deletes the spaces. Unsent work is always kept, and this returns how much there is. */
    suspend fun signOut(remove: Boolean = false): Int = port.call("signOut") { put("remove", remove) }.jsonPrimitive.int

    /** Ends every flow, and frees the file. Pending edits stay in it for the next launch. To close twice does nothing. */
    suspend fun close() {
        withContext(NonCancellable) { unlessClosed { tell("close") } }
    }

    private suspend fun tell(verb: String, arguments: Arguments = {}) {
        port.call(verb, arguments)
    }

    companion object {
        /** Opens a device's file, or creates it. An app upgrades simply by opening the same file with a newer schema. */
        suspend fun open(file: File, schema: Schema, configure: Options.() -> Unit): Shapeshift {
            val options = Options().apply(configure)
            var opened: Shapeshift? = null
            try {
                return withContext(Dispatchers.IO) { // the first call loads the library
                    val port = Port()
                    Shapeshift(port).also {
                        opened = it
                        port.call("open") { putJsonObject("config") { describe(port, file, schema, options) } }
                    }
                }
            } catch (problem: Throwable) {
                runCatching { opened?.close() }
                throw problem
            }
        }

        private fun JsonObjectBuilder.describe(port: Port, file: File, schema: Schema, options: Options) {
            put("level", Library.LEVEL)
            put("path", file.absolutePath)
            put("bundle", schema.parts.joinToString(""))
            put("urls", jsonOf(options.urls))
            put("spaces", jsonOf(options.spaces))
            put("user", options.user)
            put("offline", options.offline)
            put("source", options.token?.let(port::addSource))
            put("key", options.key?.let(::base64))
        }

        private fun base64(bytes: ByteArray) = Base64.getEncoder().encodeToString(bytes)
    }
}

/** Closes the database after a block, however that ends. */
suspend inline fun <T> Shapeshift.use(block: (Shapeshift) -> T): T = try {
    block(this)
} finally {
    close()
}
