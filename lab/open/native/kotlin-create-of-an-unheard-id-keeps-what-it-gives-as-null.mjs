// Written by a model. The office makes a record with a note and a tag. A Kotlin app that has not heard of that creates the same id, with
// no note and no tags. The record keeps both, and nobody is told. With CONTROL=1 the app syncs first, and the call is refused.
// It needs `make kotlin`.
import { once } from "node:events";
import { createServer } from "node:net";
import { CONTROL, create, deadline, end, freePort, node, show } from "./lib/world.mjs";
import { kotlinApp, result } from "./lib/apps.mjs";

deadline(240);
const n = await node([
  "version: 1\nsteps:\n  - {create: jobs, fields: {note: string, tags: {type: list, of: string}}}\n",
]);
await n.write("north:crew", [create("jobs", "daily", { note: "Locked", tags: ["gas"] })]);
const app = await kotlinApp(
  n,
  `
fun main(args: Array<String>) = runBlocking {
    fun open(url: String) = runBlocking { Shapeshift.open(File("jobs.db"), SchemaV1) { urls = listOf(url); spaces = listOf("north:crew") } }
    var db = open(${CONTROL ? "args[0]" : "args[1]"})
    ${CONTROL ? "db.sync()" : ""}
    val hasFailed = runCatching { db.space("north:crew").jobs.create(Jobs(id = "daily", note = null, tags = emptyList())) }.isFailure
    db.close()
    db = open(args[0])
    db.sync()
    println(hasFailed || db.rejected.first().isNotEmpty())
    db.close()
}`,
);
const outage = createServer((socket) => socket.destroy());
await once(outage.listen(await freePort(), "127.0.0.1"), "listening");
const hasFailed = await result(app(`http://127.0.0.1:${outage.address().port}`)),
  isTold = hasFailed || (await n.conflicts("north:crew")).length > 0,
  { note, tags } = await n.get("north:crew", "jobs", "daily");
end(
  isTold || (note === null && !tags.length),
  `expected no note and no tags, an error or a conflict; the server has ${show({ note, tags })}`,
);
