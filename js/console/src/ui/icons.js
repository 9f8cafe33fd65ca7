import { svg } from "../lib/dom.js";

// Strokes on a grid of 20 by 20.
const PATHS = {
  overview: "M2 10.5h3.5l2.5-6 4 11 2.5-5H18",
  versions:
    "M6 7v6M14 9c0 3-3 3.5-6.5 4.5M4 5a2 2 0 1 0 4 0 2 2 0 1 0-4 0M4 15a2 2 0 1 0 4 0 2 2 0 1 0-4 0M12 7a2 2 0 1 0 4 0 2 2 0 1 0-4 0",
  preview: "M2 10s3-5.5 8-5.5 8 5.5 8 5.5-3 5.5-8 5.5S2 10 2 10M8 10a2 2 0 1 0 4 0 2 2 0 1 0-4 0",
  rules: "M10 2.5l6 2.2v5c0 3.8-2.6 6.4-6 7.8-3.4-1.4-6-4-6-7.8v-5zM7.3 10l2 2 3.4-4",
  spaces: "M10 3l7.5 4-7.5 4-7.5-4zM2.5 10.5l7.5 4 7.5-4M2.5 14l7.5 4 7.5-4",
  devices: "M5 2.5h10v15H5zM9 14.5h2",
  cluster: "M3 3.5h14v5H3zM3 11.5h14v5H3zM6 6h.01M6 14h.01",
  theme: "M16.5 11.5a7 7 0 1 1-8-8 5.8 5.8 0 0 0 8 8",
  leave: "M8 3.5H4v13h4M13 6.5l3.5 3.5-3.5 3.5M16.5 10H8",
  amend: "M3.5 16.5l1-4 9-9 3 3-9 9zM11.5 5.5l3 3",
  rollback: "M7 4L3.5 7.5 7 11M3.5 7.5H12a4.25 4.25 0 0 1 0 8.5H8",
  retire: "M2.5 4h15v3.5h-15zM4 7.5V16h12V7.5M8 11h4",
  file: "M10 13V3.5M6.5 7L10 3.5 13.5 7M3.5 13v3.5h13V13",
  arrow: "M4 10h12M12 6l4 4-4 4",
};

/** @param {keyof typeof PATHS} name */
export const icon = (name) =>
  svg("svg.icon", { viewBox: "0 0 20 20", "aria-hidden": "true" }, svg("path", { d: PATHS[name] }));
