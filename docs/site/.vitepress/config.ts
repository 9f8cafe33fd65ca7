// Builds the documentation site from the repository's Markdown, which is written to be read on GitHub too.

import { existsSync, readdirSync, readFileSync } from "node:fs";
import { join, posix, relative } from "node:path";
import { defineConfig, type MarkdownRenderer } from "vitepress";

const ROOT = join(import.meta.dirname, "../../..");
const REPOSITORY = "https://github.com/shapeshift-sync/shapeshift";

const markdownIn = (dir: string) =>
  readdirSync(join(ROOT, dir))
    .filter((name) => name.endsWith(".md"))
    .map((name) => posix.join(dir, name));

const PAGES = [".", "docs", "docs/reference", "lab", "spec", "journal", "deploy", "examples/fernhollow"].flatMap(markdownIn);

const docs = (names: string) => names.split(" ").map((name) => `docs/${name}.md`);
const SECTIONS = {
  Start: [
    "README.md",
    ...docs("README tutorial comparison"),
    "examples/fernhollow/README.md",
    "CHANGELOG.md",
  ],
  "Build an app": docs("spaces sign-in sdk go kotlin swift search files networks rules scopes moves system-of-record office webhooks"),
  "Change the data's shape": docs("migrations shipping-migrations"),
  "Run it": [
    ...docs("cluster operations backups continuous-backup revert upgrading"),
    "deploy/README.md",
    ...docs("console devices erasure security"),
  ],
  "Understand it": docs("promises known-issues performance"),
  Reference: markdownIn("docs/reference"),
  "The lab": markdownIn("lab"),
};
const unlisted = markdownIn("docs").filter(
  (page) => !Object.values(SECTIONS).flat().includes(page),
);

/** A folder's README is its index. */
const renamed = (page: string) => page.replace(/README\.md$/, "index.md");

function section(text: string, pages: string[]) {
  const items = pages.map((page) => ({
    text: /^# (.*)/m.exec(readFileSync(join(ROOT, page), "utf8"))![1].replaceAll("`", ""),
    link: `/${renamed(page)}`,
  }));
  return { text, items };
}

/** Sends a link to the site's own page if there is one, and otherwise to the file on GitHub. */
function resolve(href: string, from: string): string {
  if (/^(#|\w+:)/.test(href)) return href;
  const [file, anchor] = href.split(/(?=#)/);
  const path = posix.join(posix.dirname(from), file);
  if (!existsSync(join(ROOT, path)))
    throw new Error(`${from} links to ${path}, which does not exist`);
  const page = [path, posix.join(path, "README.md")].find((each) => PAGES.includes(each));
  return (page ? `/${renamed(page)}` : `${REPOSITORY}/tree/main/${path}`) + (anchor ?? "");
}

function readAsGitHubDoes(md: MarkdownRenderer): void {
  md.core.ruler.push("repository-links", ({ tokens, env }) => {
    for (const token of tokens.flatMap((block) => block.children ?? [])) {
      // Otherwise Vue would take {{ }} in code for a template.
      if (token.type === "code_inline") token.attrSet("v-pre", "");
      if (token.type !== "link_open") continue;
      token.attrSet("href", resolve(token.attrGet("href")!, relative(ROOT, env.path)));
    }
  });
}

export default defineConfig({
  title: "Shapeshift",
  description: "Offline-first sync for data that changes shape",
  base: process.env.SITE_BASE,
  srcDir: ROOT,
  srcExclude: ["{bin,client,cmd,internal,js,model}/**", "lab/*/**", "examples/{expo,fernhollow/app}/**"],
  outDir: join(ROOT, "bin/site"),
  rewrites: renamed,
  ignoreDeadLinks: "localhostLinks",
  markdown: {
    html: false,
    attrs: { disable: true },
    anchor: {
      slugify: (text) =>
        text
          .toLowerCase()
          .replace(/[^\p{L}\p{N} _-]/gu, "")
          .replaceAll(" ", "-"),
    },
    config: readAsGitHubDoes,
  },
  // The pages are outside this folder, and so would not find its copy of Vue.
  vite: {
    resolve: { alias: { vue: join(ROOT, "docs/site/node_modules/vue") } },
    build: { chunkSizeWarningLimit: 2000 },
  },
  themeConfig: {
    search: { provider: "local" },
    outline: [2, 3],
    socialLinks: [{ icon: "github", link: REPOSITORY }],
    nav: [
      { text: "Guide", link: "/docs/" },
      { text: "Specification", link: "/spec/" },
      { text: "Journal", link: "/journal/" },
    ],
    sidebar: {
      "/spec/": [section("Specification", markdownIn("spec"))],
      "/journal/": [section("Journal", markdownIn("journal"))],
      "/": Object.entries({
        ...SECTIONS,
        More: [...unlisted, "CONTRIBUTING.md", "SECURITY.md"],
      }).map(([text, pages]) => section(text, pages)),
    },
  },
});
