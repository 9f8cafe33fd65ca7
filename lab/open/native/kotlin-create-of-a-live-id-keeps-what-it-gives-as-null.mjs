// Written by a model. A Kotlin app creates a record whose id is live, with a null note and no tags. Both are left out of the edit, so the
// record keeps its note and its tag, and nobody is told. CONTROL=1 clears them with `update`.
import { CONTROL, create, deadline, end, node, show } from "./lib/world.mjs";
import { kotlinApp, result } from "./lib/apps.mjs";

deadline(240);
const n = await node([
  "version: 1\nsteps:\n  - {create: jobs, fields: {note: string, tags: {type: list, of: string}}}\n",
]);
await n.write("north:crew", [create("jobs", "daily", { note: "Locked", tags: ["gas"] })]);
const write = CONTROL
  ? `jobs.update(jobs.get("daily")!!) { copy(note = null, tags = emptyList()) }`
  : `jobs.create(Jobs(id = "daily", note = null, tags = emptyList()))`;
const app = await kotlinApp(
  n,
  `
fun main(args: Array<String>) = runBlocking {
    val db = Shapeshift.open(File("jobs.db"), SchemaV1) { urls = listOf(args[0]); spaces = listOf("north:crew") }
    db.sync()
    val jobs = db.space("north:crew").jobs
    val hasFailed = runCatching { ${write} }.isFailure
    db.sync()
    println(hasFailed || db.rejected.first().isNotEmpty())
    db.close()
}`,
);
const isTold = await result(app()),
  { note, tags } = await n.get("north:crew", "jobs", "daily");
end(
  isTold || (note === null && !tags.length),
  `expected no note and no tags, or an error; the server has ${show({ note, tags })}`,
);
