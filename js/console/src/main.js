// The console's frame, and its router.
//
// All state that is worth keeping is in the address. A visit builds one page from nothing, and a
// change to the catalog is followed by another visit. So there is no store to keep in step, and
// every view can be linked to. Each page asks only for what it shows, so that the page of the
// cluster does not wait for a catalog that has lost its quorum.

import { onRefused, setToken, token } from "./lib/api.js";
import { fill, h } from "./lib/dom.js";
import { href, route } from "./lib/route.js";
import { clusterPage } from "./pages/cluster.js";
import { devicesPage } from "./pages/devices.js";
import { findPage } from "./pages/find.js";
import { overviewPage } from "./pages/overview.js";
import { previewPage } from "./pages/preview.js";
import { recordPage } from "./pages/record.js";
import { rulesPage } from "./pages/rules.js";
import { signInPage } from "./pages/sign-in.js";
import { spacePage } from "./pages/space.js";
import { spacesPage } from "./pages/spaces.js";
import { versionsPage } from "./pages/versions.js";
import { icon } from "./ui/icons.js";
import { load } from "./ui/loading.js";
import { empty } from "./ui/parts.js";

/** @import { Visit } from "./lib/route.js" */
/** @import { Child } from "./lib/dom.js" */

const SECTIONS = /** @type {const} */ ([
  ["overview", "Overview"],
  ["versions", "Versions"],
  ["preview", "Preview"],
  ["rules", "Rules"],
  ["spaces", "Spaces"],
  ["devices", "Devices"],
  ["cluster", "Cluster"],
]);

/** @type {Map<string, (visit: Visit) => Child | Promise<Child>>} */
const PAGES = new Map(
  Object.entries({
    overview: overviewPage,
    versions: versionsPage,
    preview: previewPage,
    rules: rulesPage,
    spaces: spacesPage,
    "spaces/space": spacePage,
    "spaces/find": findPage,
    "spaces/record": recordPage,
    devices: devicesPage,
    cluster: clusterPage,
  }),
);

const THEME = "shapeshift.theme";

let current = new AbortController();

function leave() {
  current.abort();
  current = new AbortController();
}

function visit() {
  leave();
  const { signal } = current;
  const { path, params } = route();
  const page = PAGES.get(path) ?? (() => empty("There is no such page"));
  const content = load(async () => page({ params, signal }));
  fill(document.body, sidebar(path), h("main", content));
}

/** @param {string} path */
function sidebar(path) {
  const links = SECTIONS.map(([name, label]) =>
    h(
      "a",
      { href: href(name), "aria-current": path.startsWith(name) && "page" },
      icon(name),
      label,
    ),
  );
  return h(
    "aside.sidebar",
    h("a.brand", { href: href("overview") }, h("img", { src: "logo.svg", alt: "" }), "Shapeshift"),
    h("nav", { "aria-label": "Sections" }, links),
    h(
      "footer",
      h("button", { onclick: switchTheme }, icon("theme"), "Switch theme"),
      token() && h("button", { onclick: () => signIn("") }, icon("leave"), "Sign out"),
      h("small", location.host),
    ),
  );
}

function switchTheme() {
  const { dataset } = document.documentElement;
  const preferred = matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light";
  dataset.theme = (dataset.theme || preferred) === "dark" ? "light" : "dark";
  localStorage.setItem(THEME, dataset.theme);
}

/** @param {string} value */
function signIn(value) {
  setToken(value);
  visit();
}

onRefused((problem) => {
  leave();
  const firstTime = problem.code === "needs_auth" && !token();
  fill(document.body, signInPage(firstTime ? "" : problem.message, signIn));
  document.querySelector("input")?.focus();
});

document.documentElement.dataset.theme = localStorage.getItem(THEME) ?? "";
addEventListener("hashchange", visit);
visit();
