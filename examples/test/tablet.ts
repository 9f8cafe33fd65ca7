// A tablet on the page, as its user sees it.

import type { Page } from "@shapeshift-sync/browser";
import { expect } from "vitest";

/** Long enough for an election on a busy machine. */
export const PATIENCE = { timeout: 60_000 };

export function tablet(page: Page, name: string) {
  const screen = page.getByRole("region", { name });
  const field = (label: string) => screen.getByLabel(label, { exact: true });
  return {
    screen,
    press: (button: string) =>
      screen.getByRole("button", { name: new RegExp(`^${button}`) }).click(),
    setOnline: (online: boolean) => screen.getByRole("switch").setChecked(online),
    choose: (label: string, option: string) => field(label).selectOption(option),
    async type(label: string, text: string) {
      await field(label).fill(text);
      await field(label).press("Enter");
    },
    async shows(fields: Record<string, string>) {
      for (const [label, value] of Object.entries(fields)) {
        const message = `${name}'s ${label}`;
        await expect.poll(() => field(label).inputValue(), { ...PATIENCE, message }).toBe(value);
      }
    },
    is: (status: string) =>
      expect.poll(() => screen.getByRole("status").textContent(), PATIENCE).toBe(status),
    /** Waits for the outbox to hold exactly these entries of a kind, each given by part of its text. */
    holds: (kind: "pending" | "rejected" | "conflict", ...texts: string[]) =>
      expect
        .poll(() => screen.locator(`.${kind}`).allTextContents(), PATIENCE)
        .toEqual(texts.map((text) => expect.stringContaining(text))),
  };
}
