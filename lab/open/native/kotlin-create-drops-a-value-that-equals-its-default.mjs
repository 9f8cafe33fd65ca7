// A Kotlin app creates a record with billable = false, which is also the field's default. The value is left out of the edit,
// so the record gets the formula's true. To create a live id likewise leaves its old priority. CONTROL=1 sets the same values with `set`.
import { CONTROL, create, deadline, end, node, show } from "./lib/world.mjs";
import { kotlinApp, result } from "./lib/apps.mjs";

deadline(240);
const n = await node([
  `version: 1
steps:
  - create: jobs
    fields: {kind: string, priority: {type: int, default: 3}}
`,
  `version: 2
steps:
  - {add: jobs.billable, type: bool, default: false, from: 'kind == "repair"'}
`,
]);
await n.write("north:crew", [create("jobs", "daily", { kind: "round", priority: 1 })]);
const app = await kotlinApp(
  n,
  `
fun main(args: Array<String>) = runBlocking {
    val db = Shapeshift.open(File("jobs.db"), SchemaV2) { urls = listOf(args[0]); spaces = listOf("north:crew") }
    db.sync()
    val jobs = db.space("north:crew").jobs
    jobs.create(Jobs(id = "warranty", kind = "repair", billable = false))
    jobs.create(Jobs(id = "daily", kind = "round", priority = 3))
    if (${CONTROL}) {
        jobs.set("warranty", Jobs.billable to false)
        jobs.set("daily", Jobs.priority to 3L)
    }
    db.sync()
    println(db.rejected.first().size)
    db.close()
}`,
);
const rejected = await result(app()),
  [{ billable }, { priority }] = [
    await n.get("north:crew", "jobs", "warranty"),
    await n.get("north:crew", "jobs", "daily"),
  ];
end(
  billable === false && priority === 3,
  `expected billable false and priority 3, as the app gave them; the server has ${show({ billable, priority })}, with ${rejected} rejections`,
);
