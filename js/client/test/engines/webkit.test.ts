// Shows, without the SDK, which ways of writing to IndexedDB outlast a page that stops in WebKit.

import { expect, test } from "vitest";
import { inBrowser, miniBrowser, start } from "./browsers.js";

/** The second tab's write waits behind a transaction of the first, which ends once the second has stopped for so many seconds. */
const program = (way: string, seconds: number) => `
  const sleep = (ms, value) => new Promise((resolve) => setTimeout(resolve, ms, value));
  const opening = indexedDB.open("plain");
  opening.onupgradeneeded = () => opening.result.createObjectStore("rows");
  const opened = new Promise((resolve) => (opening.onsuccess = resolve));
  const rows = () => opening.result.transaction("rows", "readwrite").objectStore("rows");
  const write = () => opened.then(() => new Promise((done) => {
    const { transaction } = rows().put(1, "key");
    transaction.oncomplete = done;
    transaction.commit();
  }));
  const ask = (port, answers = port) => new Promise((asked) => ((answers.onmessage = asked), port.postMessage(0)));
  const ways = {
    "the page": () => void write(),
    "a worker": () => ask(new Worker("/program.js")),
    "a shared worker": () => ask(new SharedWorker("/program.js").port),
    "a service worker": async ({ serviceWorker } = navigator) => {
      await serviceWorker.register("/program.js");
      await ask((await serviceWorker.ready).active, serviceWorker);
    },
  };
  if (!globalThis.document) {
    const serve = (port) => opened.then(() => (write(), port.postMessage(0)));
    onmessage = ({ source }) => serve(source ?? globalThis);
    globalThis.onconnect = ({ ports: [port] }) => (port.onmessage = () => serve(port));
  } else opened.then(async () => {
    const channel = new BroadcastChannel("test");
    const hear = (word) => new Promise((heard) => (channel.onmessage = ({ data }) => data === word && heard()));
    if (location.hash) {
      const calling = setInterval(() => channel.postMessage("open"), 100);
      await hear("holding");
      clearInterval(calling);
      await ways["${way}"]();
      await sleep(500);
      channel.postMessage("stopping");
      await sleep(100);
      for (const end = Date.now() + ${seconds * 1000}; Date.now() < end; );
      return;
    }
    await hear("open");
    const held = rows();
    let hasStopped = false;
    const hold = () => hasStopped || (held.get("key").onsuccess = hold);
    hold();
    channel.postMessage("holding");
    await hear("stopping");
    hasStopped = await sleep(3000, true);
    const failures = await Promise.race([write().then(() => []), sleep(10_000, ["it is held up"])]);
    await fetch("/report", { method: "POST", body: JSON.stringify({ failures }) });
  });`;

const visit = (url: string) =>
  start("xvfb-run", "--auto-servernum", miniBrowser(), url, `${url}#stops`);

test.runIf(process.env.ENGINES?.includes("webkit")).each([
  ["the page", "holds up", ["it is held up"]],
  ["a worker", "holds up", ["it is held up"]],
  ["a shared worker", "holds up", ["it is held up"]],
  ["a service worker", "does not hold up", []],
])("in WebKit, a write by %s %s another tab if its page stops", async (way, _, failures) => {
  expect((await inBrowser(null, visit, program(way, 0))).failures).toEqual([]);
  expect((await inBrowser(null, visit, program(way, 60))).failures).toEqual(failures);
});
