// The library's calls, on the types of types.yaml.

package stories

import java.math.BigDecimal
import kotlinx.coroutines.*
import kotlinx.coroutines.flow.*
import kotlinx.serialization.json.*
import shapeshift.*
import types.*

private fun job(id: String, size: Long = 1) = Jobs(id = id, title = "Job $id", size = size, site = JobsSite(city = "Hull"))

private fun Edit.written() = kept.ops.flatMap { it["set"]?.jsonObject.orEmpty().keys }

suspend fun Cluster.types() = open("types", SchemaV1).use { db ->
    val jobs = db.space(CREW).jobs
    val full = job("full", 9_007_199_254_740_991).copy(
        title = "Nul \u0000, line\n and 😀", price = 1e21, done = false, dueAt = "2027-01-10T06:00:00Z", class_ = "A", state = JobsState.SAID_NO,
        extra = buildJsonArray { add(JsonNull) }, marks = listOf(JobsMarks.B), points = listOf(JobsPoints(x = 0.1)), readings = mapOf("a.b" to 1.5),
        tags = listOf("x", "x"), visits = listOf(JobsVisits(who = "Ana", psi = listOf(1.0, 2.5))),
    )
    for (record in listOf(full, job("bare"))) {
        jobs.create(record)
        same(jobs.get(record.id)!!.value, record)
        same(jobs.update(jobs.get(record.id)!!) { copy() }.edit.written(), emptyList())
    }
    same(jobs.update(jobs.get("full")!!) { copy(done = null) }.next.value, full.copy(done = null))

    // The types cannot tell a default from a value that equals it.
    jobs.create(job("sized", 5))
    same(runCatching { jobs.create(job("sized", 1)) }.exceptionOrNull()?.message?.contains("reset its size"), true)
    jobs.create(job("sized", 6))
    same(jobs.get("sized")!!.value.size, 6)

    // The types cannot tell a null in an object from a missing field, and must not rewrite another client's array for that.
    val points = Json.parseToJsonElement("""[{"x":1,"y":null},{}]""")
    db.space(CREW).records("jobs", JsonObject.serializer()).set("bare", field<JsonObject, JsonElement>("points") to points)
    same(jobs.update(jobs.get("bare")!!) { copy(size = 2) }.edit.written(), listOf("size"))
    same(db.space(CREW).name_.count() + db.space(CREW).string.count(), 0)
}

suspend fun Cluster.queries() = coroutineScope {
    val db = open("queries", SchemaV1)
    val jobs = db.space(CREW).jobs
    db.space(CREW).edit { (1L..6).forEach { create(jobs, job("j$it", it).copy(done = it % 2 == 0L, tags = listOf("t$it"))) } }
    suspend fun ids(query: Query<Jobs>.() -> Unit) = jobs.find(query).joinToString(" ") { it.id }
    same(ids { where(Jobs.size gt 1, Jobs.size lte 4, Jobs.siteCity eq "Hull"); orderBy(Jobs.size.descending) }, "j4 j3 j2")
    same(ids { where(Jobs.tags has "t5") } + ids { search("j6", Jobs.title) } + ids { where(Jobs.size isIn listOf(1, 9)) }, "j5j6j1")
    val second = jobs.get("j2")!!
    same(ids { orderBy(Jobs.size); after(second); offset(1); limit(2) }, "j4 j5")
    same(jobs.aggregate { by(Jobs.done); sum(Jobs.size) }.map { Triple(it[Jobs.done], it.count, it.sum(Jobs.size)) }.toSet(),
        setOf(Triple(false, 3, BigDecimal(9)), Triple(true, 3, BigDecimal(12))))

    val pages = jobs.watch { orderBy(Jobs.size); limit(3) }.produceIn(this)
    val counts = jobs.watchCount().produceIn(this)
    val first = pages.receive()
    same(counts.receive(), 6)
    jobs.set("j1", Jobs.size to 3)
    val next = pages.receive()
    same(next.map { it.id to it.value.size }, listOf("j2" to 2L, "j1" to 3L, "j3" to 3L))
    check(next[0] === first[1])
    jobs.delete("j2")
    same(pages.receive().map { it.id } to counts.receive(), listOf("j1", "j3", "j4") to 5)
    same(ids { deleted() } to jobs.watch("j2").first(), "j2" to null)
    jobs.restore("j2")
    same(jobs.watch("j2").first()!!.value.size, 2)
    db.close() // The scope ends only if that ends its flows.
    pages.receiveAsFlow().collect()
}

suspend fun Cluster.forms() {
    val (ana, bo) = listOf("ana", "bo").map { open(it, SchemaV1) }
    val (hers, his) = listOf(ana, bo).map { it.space(CREW).jobs }
    suspend fun sync() = listOf(bo, ana, bo).forEach { check(it.syncOnce(PATIENCE).done) }
    val created = his.create(job("j").copy(visits = listOf(JobsVisits(who = "Cy"))))
    same(withTimeoutOrNull(50) { created.verdict() }, null)
    sync()
    same(listOf(created.verdict(), created.verdict()), listOf(Applied, Applied))

    // Her form stays open, through the app's saved state, while his work arrives.
    val form = hers.get("j")!!.toText()
    his.update(his.get("j")!!) { copy(title = "His", size = 5, visits = visits + JobsVisits(who = "Bo")) }
    his.increment("j", Jobs.hours, 1)
    sync()
    val saved = hers.update(hers.reopen(form)) { copy(title = "Hers", hours = hours + 2, visits = visits + JobsVisits(who = "Ana")) }
    hers.update(saved.next) { copy(hours = hours + 4) }
    hers.increment("j", Jobs.hours, 8)
    sync()
    with(his.get("j")!!.value) { same(listOf(title, size, hours, visits.map { it.who }.sorted()), listOf("Hers", 5L, 15.0, listOf("Ana", "Bo", "Cy"))) }

    val conflict = bo.conflicts.first().single()
    same(conflict.fields to conflict.lost.value, listOf("title") to JsonPrimitive("His"))
    bo.keep(conflict, Side.LOST)
    sync()
    same(hers.get("j")!!.value.title to ana.conflicts.first(), "His" to emptyList())
    same(refusal { bo.keep(conflict, Side.WON) }, "not_listed")

    val forbidden = ana.space("south:crew").jobs.create(job("k"))
    ana.connect()
    same((forbidden.verdict() as Rejected).code, "forbidden")
    same(ana.rejected.first().single().rejection, forbidden.verdict())
    ana.dismiss(ana.rejected.first().single())
    same(ana.rejected.first(), emptyList())
    listOf(ana, bo).forEach { it.close() }
}

suspend fun Cluster.users() = open("shared", SchemaV1) { user = "ana" }.use { db ->
    val jobs = db.space(CREW).jobs
    val photo = db.addFile("a leak".toByteArray())
    jobs.create(job("hers").copy(photo = photo))
    jobs.recount("hers", Jobs.hours, 3)
    same(db.uploads.first().map { it.ref }, listOf(photo))
    same(db.signOut(), 3)
    db.setUser("bo") { error("he is offline") }
    same(jobs.count() + db.pending.first().size + db.uploads.first().size, 0)
    db.setUser("ana") { signed }
    check(db.syncOnce(PATIENCE).done)
    same(jobs.get("hers")!!.value.hours, 3.0)
    db.leave(CREW)
    same(jobs.count(), 0)
    db.follow(CREW)
    check(db.syncOnce(PATIENCE).done)
    same(db.space(CREW).readFile(jobs.get("hers")!!.value.photo!!).decodeToString(), "a leak")
}

suspend fun Cluster.mistakes() {
    val db = open("mistakes", SchemaV1)
    val jobs = db.space(CREW).jobs
    same(refusal { open("mistakes", SchemaV1) }, "failed")
    same(refusal { open("other", Schema("{")) }, "bad_request")
    same(refusal { jobs.create(job("j").copy(dueAt = "soon")) }, "invalid")
    same(refusal { jobs.create(job("j", 9_007_199_254_740_993)) }, "invalid")
    same(refusal { jobs.create(job("j").copy(title = "\ud83d")) }, "bad_request")
    same(refusal { jobs.watch { where(field<Jobs, Int>("nothing") eq 1) }.first() }, "invalid")
    val edit = jobs.create(job("j"))
    same(db.status.first(), Status(State.OFFLINE, pending = 1))
    repeat(2) { db.close() }
    same(listOf(refusal { edit.verdict() }, refusal { jobs.get("j") }, refusal { jobs.create(job("k")) }), List(3) { "closed" })
    open("mistakes", SchemaV1).use { same(it.space(CREW).jobs.count(), 1) }
}

/** The file's bytes and their text cannot both fit the heap. */
suspend fun Cluster.largeAnswer() {
    val db = open("large", SchemaV1)
    val video = java.io.File("video")
    java.io.RandomAccessFile(video, "rw").use { it.setLength(Runtime.getRuntime().maxMemory() / 2) }
    val ref = db.addFile(video)
    same(refusal { db.space(CREW).readFile(ref) }, "internal")
    same(refusal { db.space(CREW).jobs.create(job("j")) }, "internal")
    open("large", SchemaV1).use { same(it.space(CREW).jobs.count(), 0) }
}
