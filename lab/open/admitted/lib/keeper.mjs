// An HTTP writer that asks for places and keeps its edits, so that it can send the lost ones again as docs/reference/http.md says.
import { A, fine, must } from "./world.mjs";

export function keeper(n, writer = "program") {
  const kept = [],
    post = async (edit) =>
      fine(
        await n.call(`/v1/spaces/${A}/edits`, { version: 1, writer, places: true, edits: [edit] }),
      ).json.verdicts[0];
  let seq = 0;
  return {
    async write(op, more) {
      const edit = { ops: [op], ...more },
        verdict = await post({ seq: ++seq, ...edit });
      must(verdict.status === "applied", verdict);
      kept.push({ ...edit, former: [verdict.at] });
    },
    /** Sends a kept edit again under a number. */
    resend: (index, number = index + 1) => post({ seq: number, ...kept[index] }),
  };
}
