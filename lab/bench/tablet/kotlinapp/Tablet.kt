// The tablet benchmark's app on the Kotlin library. It reads a task from a file, and prints what app.mjs would return.
// It has generated types for version 3, and reads another version's records as JSON.

import java.io.File
import java.lang.management.ManagementFactory
import kotlin.time.Duration.Companion.seconds
import kotlin.time.TimeSource
import kotlinx.coroutines.delay
import kotlinx.coroutines.flow.first
import kotlinx.serialization.json.*
import shapeshift.*

/** How long after a step its memory is read again. */
private val REST = 3.seconds

private fun TimeSource.Monotonic.ValueTimeMark.ms() = elapsedNow().inWholeMicroseconds / 1000.0

private fun now() = TimeSource.Monotonic.markNow()

private fun memory(name: String) = File("/proc/self/status").readLines().first { it.startsWith(name) }.filter(Char::isDigit).toDouble() / 1000

private fun cpu() = (ManagementFactory.getOperatingSystemMXBean() as com.sun.management.OperatingSystemMXBean).processCpuTime / 1e6

private fun JsonObject.text(name: String) = get(name)?.jsonPrimitive?.content

private suspend fun open(file: File, task: JsonObject, schema: Schema) = Shapeshift.open(file, schema) {
    urls = listOf(task.text("url")!!)
    spaces = listOf(task.text("space")!!)
    offline = true
}

private suspend fun page(space: Space, isTyped: Boolean) = if (isTyped) {
    space.inspections.find { where(Inspections.status eq InspectionsStatus.OPEN); orderBy(Inspections.title); limit(50) }.map { it.value.title }
} else {
    val (status, title) = listOf("status", "title").map { field<JsonObject, String>(it) }
    untyped(space).find { where(status eq "open"); orderBy(title); limit(50) }.map { it.value.text("title") }
}

private fun untyped(space: Space) = space.records("inspections", JsonObject.serializer())

private suspend fun digest(space: Space) = space.inspections.find().sumOf { shown ->
    val line = with(shown.value) { "$id|$title|${status!!.name.lowercase()}|$notes|$street|${Math.round(pressurePsi!! * 100)}" }
    line.toByteArray().fold(2166136261u) { hash, byte -> (hash xor byte.toUByte().toUInt()) * 16777619u }
}

suspend fun main(args: Array<String>) {
    val task = Json.parseToJsonElement(File(args[0]).readText()).jsonObject
    val (step, name, isTyped) = Triple(task.text("step"), task.text("space")!!, task.text("version") == "3")
    val schema = if (isTyped) SchemaV3 else Schema(task.getValue("schema").toString())
    val figures = mutableMapOf<String, Number>()

    // The library and its classes are loaded by a query in another, empty, file. That is timed apart.
    val (resident, anonymous) = listOf("VmRSS", "RssAnon").map(::memory)
    var began = now()
    val empty = File("${task.text("file")}.empty")
    open(empty, task, schema).use { page(it.space(name), isTyped) }
    empty.delete()
    figures["load"] = began.ms()

    var spent = cpu()
    began = now()
    val db = open(File(task.text("file")!!), task, schema)
    val space = db.space(name)
    if (step == "return") {
        spent = cpu()
        began = now()
    }
    if (step == "download" || step == "return") {
        db.connect()
        db.sync()
        figures["synced"] = began.ms()
    } else if (step == "work") {
        val saves = task.getValue("edits").jsonArray.map { edit ->
            val values = edit.jsonArray[1].jsonObject.map { (path, value) -> field<JsonObject, JsonElement>(path) to value }
            now().also { untyped(space).set(edit.jsonArray[0].jsonPrimitive.content, *values.toTypedArray()) }.ms()
        }.take(task.text("singly")!!.toInt()).sorted()
        figures += mapOf("save" to saves[saves.size / 2], "worstSave" to saves.last())
    }
    val titles = page(space, isTyped)
    if ("listsAll" in task) space.inspections.find()
    if (step != "work") figures += mapOf("ms" to began.ms(), "cpu" to cpu() - spent)
    figures += mapOf("addedMB" to memory("VmRSS") - resident, "addedAnonMB" to memory("RssAnon") - anonymous, "peakMB" to memory("VmHWM"))
    delay(REST)
    figures += mapOf("addedAtRestMB" to memory("VmRSS") - resident, "addedAtPeakMB" to memory("VmHWM") - resident)
    figures["pending"] = db.status.first().pending + db.rejected.first().size + db.conflicts.first().size
    if ("digest" in task) figures["digest"] = digest(space).toLong()
    db.close()
    println(JsonObject(figures.mapValues { JsonPrimitive(it.value) } + ("page" to JsonArray(titles.map(::JsonPrimitive)))))
}
