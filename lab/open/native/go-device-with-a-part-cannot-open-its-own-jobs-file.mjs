// Ana's token has a part of the space. Her job has a drawing, and her Go app opens it. The Go client fetches files over HTTP, which refuses every token with a part.
// CONTROL=1 gives her the whole space. Written by a model.
import crypto from "node:crypto";
import { CONTROL, create, deadline, end, need, node, put, show } from "./lib/world.mjs";
import { goApp, result } from "./lib/apps.mjs";
deadline(200);
const n = await node(
    ["version: 1\nsteps:\n  - {create: jobs, fields: {assignee: string, drawing: file}}\n"],
    { auth: true },
  ),
  text = "The drawing";
await n.command(
  "rules",
  "publish",
  put(
    "rules.yaml",
    "version: 1\nscopes:\n  - {collection: jobs, match: [{record: assignee, token: auth.sub}]}\n",
  ),
);
const headers = { authorization: `Bearer ${await n.token("office", "--write", "north:*")}` };
const reply = await fetch(
  `${n.url}/v1/spaces/north:crew/files/${crypto.createHash("sha256").update(text).digest("hex")}/upload?type=text/plain`,
  { method: "POST", headers, body: text },
);
need(reply.ok, `the upload got ${reply.status}`);
await n.write("north:crew", [
  create("jobs", "pump", { assignee: "ana", drawing: (await reply.json()).ref }),
]);
const app = await goApp(
  n,
  ["context", "io", "time"],
  `
func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	config := client.Config{Network: network(), Bundle: Bundle(), Storage: client.NewMemory(), Spaces: []string{"north:crew"}}
	config.Network.Token = func(context.Context) (string, error) { return os.Args[2], nil }
	device := must(client.Open(config))
	check(device.Sync(ctx))
	file, err := device.Space("north:crew").OpenFile(ctx, os.Args[3])
	if err != nil {
		say(err.Error())
	} else {
		say(string(must(io.ReadAll(file))))
	}
}`,
);
const said = await result(
  app(
    await n.token("ana", CONTROL ? "--write" : "--write-part", "north:crew"),
    (await n.get("north:crew", "jobs", "pump")).drawing,
  ),
);
end(said === text, `expected the drawing of her own job; came ${show(said)}`);
