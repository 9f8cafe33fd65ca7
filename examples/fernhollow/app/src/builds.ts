// A real app ships one schema and one form. This page holds four builds, to show them side by side.

import { Form1 } from "./forms/Form1";
import { Form3 } from "./forms/Form3";
import { Form5, Form6 } from "./forms/Form5";
import { schema as v1 } from "./schema/v1";
import { schema as v3 } from "./schema/v3";
import { schema as v5 } from "./schema/v5";
import { schema as v6 } from "./schema/v6";

export type Version = 1 | 3 | 5 | 6;

/** `next` is the build that the tablet's button installs. */
export const BUILDS = {
  1: { schema: v1, Form: Form1, next: 3 },
  3: { schema: v3, Form: Form3, next: 5 },
  5: { schema: v5, Form: Form5, next: 6 },
  6: { schema: v6, Form: Form6, next: 5 },
} as const;
