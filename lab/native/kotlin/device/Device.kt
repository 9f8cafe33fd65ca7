// Holds devices that run the Kotlin library, through its public API alone, for lab/harness/devices/host.ts.
// It takes the commands of lab/harness/godevice, so any check can have it in place of that.

import java.io.File
import java.nio.file.Files
import kotlin.system.exitProcess
import kotlin.time.Duration.Companion.seconds
import kotlinx.coroutines.*
import kotlinx.coroutines.flow.first
import kotlinx.serialization.json.*
import shapeshift.*

private val folder = Files.createTempDirectory("kotlin-devices").toFile()
private val json = Json { encodeDefaults = true }

fun main() {
    Runtime.getRuntime().addShutdownHook(Thread { folder.deleteRecursively() })
    val devices = mutableMapOf<String, Device>()
    val scope = CoroutineScope(Dispatchers.IO)
    System.`in`.bufferedReader().forEachLine { line ->
        val command = Json.parseToJsonElement(line).jsonObject
        val device = devices.getOrPut(command.text("user")) { Device(File(folder, "${devices.size}.db")) }
        scope.launch {
            val outcome = runCatching { device.obey(command) }
            val reply = buildJsonObject {
                put("id", command.getValue("id"))
                outcome.getOrNull()?.let { put("answer", it) }
                outcome.exceptionOrNull()?.let { problem ->
                    put("error", if (problem is ShapeshiftException) "${problem.code}: ${problem.message}" else problem.stackTraceToString())
                    if (problem is ShapeshiftException && problem.code !in notRefusals) put("code", problem.code)
                }
            }
            System.out.write("$reply\n".toByteArray())
            System.out.flush()
        }
    }
    exitProcess(0)
}

private val notRefusals = setOf("bad_request", "closed", "not_listed", "upgrade_required", "wrong_key", "damaged", "failed", "internal")

private class Device(private val ownFile: File) {
    private lateinit var db: Shapeshift

    suspend fun obey(c: JsonObject): JsonElement? {
        when (val verb = c.text("do")) {
            "read" -> return read(c) { it.value }
            "read-shown" -> return read(c) { Json.parseToJsonElement(it.toText()) }
            "view" -> return view(c)
            "save" -> return queued(db.space(c.text("space")).edit { c.objects("ops").forEach { add(c.text("space"), it) } })
            "move" -> return c.objects("ops")[0].let { queued(records(c.text("space"), it.text("collection")).move(it.text("id"), c.text("to"), *assignments(it))) }
            "rejected" -> return reports(db.rejected.first())
            "retry" -> return rejected(c)?.let { queued(db.retry(it)) }
            "conflicts" -> return json.encodeToJsonElement(db.conflicts.first()).withoutOwnKeys()
            "open" -> open(c)
            "connect" -> db.connect()
            "disconnect" -> db.disconnect()
            "catch-up" -> db.apply { connect() }.sync()
            "sync" -> sync()
            "dismiss" -> rejected(c)?.let { db.dismiss(it) }
            "dismiss-conflict" -> db.dismiss(conflict(c))
            "keep" -> db.keep(conflict(c), Side.valueOf(c.text("side").uppercase()))
            "close" -> db.close()
            else -> error("there is no command $verb")
        }
        return null
    }

    private suspend fun open(c: JsonObject) {
        if (::db.isInitialized) db.close()
        db = Shapeshift.open(c.text("file").takeIf { it != "" }?.let(::File) ?: ownFile, Schema(bundle(c))) {
            urls = c.texts("urls")
            spaces = c.texts("spaces")
            user = c.text("as")
            token = { c.text("token") }
            offline = true
        }
    }

    private fun bundle(c: JsonObject): String {
        val out = File.createTempFile("bundle", ".json", folder)
        val gen = ProcessBuilder(System.getenv("SHAPESHIFT_BIN"), "gen", "--migrations", c.text("migrations"), "--version", c.text("version"), "--out", out.path)
            .redirectErrorStream(true).start()
        val said = gen.inputStream.reader().readText()
        check(gen.waitFor() == 0) { said }
        return out.readText().also { out.delete() }
    }

    private fun records(space: String, collection: String) = db.space(space).records(collection, JsonObject.serializer())

    private suspend fun read(c: JsonObject, describe: (Shown<JsonObject>) -> JsonElement) = JsonObject(
        c.texts("spaces").associateWith { space ->
            JsonObject(c.texts("collections").associateWith { JsonArray(records(space, it).find().map(describe)) })
        },
    )

    /** Returns all that the device shows, unless two readings in a row keep differing. */
    private suspend fun view(c: JsonObject): JsonElement? {
        suspend fun once() = JsonObject(
            mapOf("pending" to reports(db.pending.first()), "rejected" to reports(db.rejected.first()), "records" to read(c) { it.value }),
        )
        var last = once()
        repeat(5) { last = once().also { if (it == last) return it } }
        return null
    }

    private fun Ops.add(space: String, op: JsonObject) {
        val records = records(space, op.text("collection"))
        require("position" !in op) { "the Kotlin library places an entry only through a form" }
        val id = "id" to op.getValue("id")
        val set = op["set"]?.jsonObject.orEmpty()
        val shown = op["base"]?.let { base ->
            records.reopen(JsonObject(mapOf("fields" to JsonObject(base.jsonObject + id), "view" to JsonPrimitive(op.text("view")))).toString())
        }
        when (val verb = op.text("op")) {
            "create" -> create(records, JsonObject(set + id), op["parent"]?.jsonPrimitive?.content)
            "delete" -> if (shown != null) delete(records, shown) else delete(records, op.text("id"))
            "restore" -> restore(records, op.text("id"))
            "update" -> when {
                shown != null -> update(records, shown) { JsonObject(this + set) }
                "set" in op -> set(records, op.text("id"), *assignments(op))
            }
            else -> error("there is no op $verb")
        }
        op["increment"]?.jsonObject?.forEach { (path, by) -> increment(records, op.text("id"), field<JsonObject, Double>(path), by.jsonPrimitive.double) }
    }

    private fun assignments(op: JsonObject) =
        op["set"]?.jsonObject.orEmpty().map { (path, value) -> field<JsonObject, JsonElement>(path) to value }.toTypedArray()

    /** It connects afresh whenever it has waited for a while, since the client's own delays grow to many seconds. */
    private suspend fun sync() {
        for (wait in generateSequence(1) { it + 1 }) {
            db.aside.first().forEach { db.resend(it) }
            db.connect()
            val synced = try {
                withTimeoutOrNull(wait.seconds) { db.sync() }
            } finally {
                db.disconnect()
            }
            if (synced != null && db.aside.first().isEmpty()) return
        }
    }

    private suspend fun rejected(c: JsonObject) = db.rejected.first().find { it.key == c.text("key") }

    private suspend fun conflict(c: JsonObject) = db.conflicts.first()[c.text("index").toInt()]

    private fun JsonElement.withoutOwnKeys() = JsonArray(jsonArray.map { conflict -> JsonObject(conflict.jsonObject.filter { it.key != "key" && it.value != JsonNull }) })

    private fun queued(edit: Edit) = edit.kept.takeIf { it.ops.isNotEmpty() }?.let(::report)

    private fun reports(edits: List<KeptEdit>) = JsonArray(edits.map(::report))

    private fun report(edit: KeptEdit) = buildJsonObject {
        put("key", edit.key)
        put("ops", JsonArray(edit.ops).toString())
        edit.rejection?.let {
            put("code", it.code)
            put("reason", it.reason)
        }
        if (edit.reapplied) put("reapplied", true)
    }
}

private fun JsonObject.text(name: String) = get(name)?.jsonPrimitive?.contentOrNull.orEmpty()

private fun JsonObject.texts(name: String) = get(name)?.jsonArray.orEmpty().map { it.jsonPrimitive.content }

private fun JsonObject.objects(name: String) = getValue(name).jsonArray.map { it.jsonObject }
