// Why somebody is not syncing: how each of their devices stood when it was last heard of.

import { get } from "../lib/api.js";
import { h } from "../lib/dom.js";
import { count } from "../lib/format.js";
import { go, href } from "../lib/route.js";
import { load } from "../ui/loading.js";
import { badge, card, empty, heading, notice, stat, when } from "../ui/parts.js";
import { chip } from "../ui/values.js";

/** @import { Visit } from "../lib/route.js" */

const TONES = /** @type {const} */ ({
  synced: "good",
  syncing: "accent",
  offline: "plain",
  refused: "bad",
});

/** @param {Visit} visit */
export function devicesPage({ params }) {
  const subject = params.get("subject");
  const search = h("input.search", {
    type: "search",
    "aria-label": "Subject",
    placeholder: "Enter a subject, such as ana",
  });
  search.value = subject ?? "";
  search.onkeydown = ({ key }) => {
    if (key === "Enter") go(href("devices", { subject: search.value.trim() }));
  };
  return [
    heading("Devices", "Find out why somebody is not syncing.", search),
    subject === null
      ? empty("Whose devices?", "Enter the subject of their tokens.")
      : load(() => devicesOf(subject)),
  ];
}

/** @param {string} subject */
async function devicesOf(subject) {
  /** @type {{ devices: Api.Device[], complete: boolean }} */
  const { devices, complete } = await get("admin/devices/of", { subject });
  return [
    !complete && notice("warn", "Some shards did not answer, so devices may be missing."),
    devices.length === 0 && empty("No device of this subject was found"),
    devices.map(device),
  ];
}

/** @param {{ unverified?: boolean }} [claim] */
const doubt = (claim) => claim?.unverified && [" ", badge("warn", "unverified")];

/** @param {string} [time] */
const moment = (time) => (time ? when(time) : "never");

/**
 * @param {string} label
 * @param {Api.WorkTally} [work]
 */
export const tally = (label, work) =>
  stat(label, count(work?.count ?? 0), work?.oldest && ["the oldest made ", when(work.oldest)]);

/** @param {Api.Device} d */
function device(d) {
  const { lastRefusal: refusal, work } = d;
  return card(
    d.author,
    [chip(d.version), d.sdk, badge(TONES[d.state], d.state), doubt(d)],
    refusal &&
      notice(
        d.state === "refused" ? "warn" : "plain",
        "Last refused ",
        when(refusal.time),
        `: ${refusal.reason}`,
        doubt(refusal),
      ),
    h(
      "div.stats",
      stat("Last connected", moment(d.lastConnected)),
      stat("Last synced", moment(d.lastSynced)),
      stat("Last reported", moment(work?.reported), doubt(work)),
    ),
    work &&
      h(
        "div.stats",
        tally("Pending edits", work.pending),
        tally("Rejected edits", work.rejected),
        tally("Unsent files", work.files),
        work.othersPending.count > 0 && tally("Other users' edits", work.othersPending),
        work.othersFiles.count > 0 && tally("Other users' files", work.othersFiles),
      ),
  );
}
