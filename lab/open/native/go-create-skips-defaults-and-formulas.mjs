// A Go app creates a record from a generated struct, as client.Encode's comment invites. The fields that it leaves out get Go's zeros and not
// their defaults, and a field that starts from a formula is stored as null. CONTROL=1 passes a map with the same one field.
import { CONTROL, deadline, end, node, show } from "./lib/world.mjs";
import { goApp, result } from "./lib/apps.mjs";

deadline(110);
const n = await node([
  `version: 1
steps:
  - create: jobs
    fields: {title: string, priority: {type: int, default: 3}, needs_permit: {type: bool, default: true}}
`,
  `version: 2
steps:
  - {add: jobs.label, type: string, from: title.upperAscii()}
`,
]);
const app = await goApp(
  n,
  ["context"],
  `
func main() {
	device := must(client.Open(client.Config{Network: network(), Bundle: Bundle(), Storage: must(client.OpenFile("ana.db")), Spaces: []string{"north:crew"}}))
	must(device.Space("north:crew").Create(Jobs, "pump", ${CONTROL ? `map[string]any{"title": "Pump"}` : `must(client.Encode(JobsRecord{Title: new("Pump")}))`}))
	check(device.Sync(context.Background()))
	say(nil)
}`,
);
await result(app());
const { priority, needs_permit, label } = await n.get("north:crew", "jobs", "pump");
end(
  priority === 3 && needs_permit && label === "PUMP",
  `expected {"priority":3,"needs_permit":true,"label":"PUMP"}, as a map with that one field gives; the server has ${show({ priority, needs_permit, label })}`,
);
