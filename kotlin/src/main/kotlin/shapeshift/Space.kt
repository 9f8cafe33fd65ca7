package shapeshift

import java.io.File
import java.util.Base64
import kotlinx.serialization.KSerializer
import kotlinx.serialization.json.*

/** One space, in the app's version. `shapeshift gen` gives it a property for each collection. */
class Space internal constructor(internal val port: Port, val name: String) {
    /** With `JsonObject.serializer()` this needs no generated types. */
    fun <T> records(collection: String, serializer: KSerializer<T>): Records<T> = Records(this, collection, serializer)

    /** Makes one edit of several ops, which take effect together or not at all. */
    suspend fun edit(build: Ops.() -> Unit): Edit = write("edit", build)

    internal suspend fun write(verb: String, build: Ops.() -> Unit): Edit {
        val ops = JsonArray(Ops(name).apply(build).all)
        return port.writeEdit(verb) {
            put("space", name)
            put("ops", ops)
        }
    }

    /** Returns a file from the device, or else from the server. */
    suspend fun readFile(ref: FileRef): ByteArray = Base64.getDecoder().decode(readFile(ref, "").jsonPrimitive.content)

    /** Writes such a file to the disk, without holding it in memory. */
    suspend fun copyFile(ref: FileRef, to: File) {
        readFile(ref, to.absolutePath)
    }

    private suspend fun readFile(ref: FileRef, path: String) = port.call("readFile") {
        put("space", name)
        put("ref", ref.text)
        put("path", path)
    }
}

/** The ops of one edit. [Records] says what each does. */
class Ops internal constructor(private val space: String) {
    internal val all = mutableListOf<JsonObject>()

    /** With a parent it adds an entry to that record's list, whose path is the collection, as in `jobs.visits`. */
    fun <T> create(records: Records<T>, record: T, parent: String? = null) {
        val fields = sparseJson.encodeToJsonElement(records.serializer, record).jsonObject
        add("create", records, fields["id"]?.jsonPrimitive?.contentOrNull ?: newId()) {
            put("parent", parent)
            put("set", JsonObject(fields - "id"))
            put("unchanged", json.encodeToJsonElement(records.serializer, record))
        }
    }

    fun <T> update(records: Records<T>, shown: Shown<T>, change: T.() -> T) = add("update", records, shown.id) {
        put("shown", shown.record)
        put("unchanged", json.encodeToJsonElement(records.serializer, shown.value))
        put("set", json.encodeToJsonElement(records.serializer, shown.value.change()))
    }

    fun <T> set(records: Records<T>, id: String, vararg values: Assignment<T>) = add("update", records, id) { put("set", jsonOf(values)) }

    fun <T> increment(records: Records<T>, id: String, field: Field<T, out Number?>, by: Number) =
        add("update", records, id) { putJsonObject("increment") { put(field.path, by) } }

    fun <T> recount(records: Records<T>, id: String, field: Field<T, out Number?>, figure: Number) =
        add("update", records, id) { putJsonObject("recount") { put(field.path, figure) } }

    fun <T> delete(records: Records<T>, shown: Shown<T>) = add("delete", records, shown.id) { put("shown", shown.record) }

    fun delete(records: Records<*>, id: String) = add("delete", records, id) {}

    fun restore(records: Records<*>, id: String) = add("restore", records, id) {}

    private fun add(op: String, records: Records<*>, id: String, arguments: Arguments) {
        require(records.space.name == space) { "an edit of $space cannot write to ${records.space.name}" }
        all += buildJsonObject {
            put("op", op)
            put("collection", records.collection)
            put("id", id)
            arguments()
        }
    }
}

/** An edit that is safe on the device. */
class Edit internal constructor(internal val report: JsonObject, private val call: Port.Call) {
    /** The edit as the database lists it. It has no ops if it changed nothing. */
    val kept: KeptEdit get() = json.decodeFromJsonElement(report)

    /** Waits for the server's decision. It fails as `closed` if the database closes first, and the edit then stays queued. */
    suspend fun verdict(): Verdict {
        val verdict = call.result().jsonObject
        return if ("code" in verdict) json.decodeFromJsonElement<Rejected>(verdict) else Applied
    }
}

internal suspend fun Port.writeEdit(verb: String, arguments: Arguments): Edit {
    val (report, call) = begin(verb, arguments)
    return Edit(report.jsonObject, call)
}
