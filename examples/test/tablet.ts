// A tablet on the page, as its user sees it.

import type { Page } from "@shapeshift-sync/browser";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { expect } from "vitest";
import { PHOTOS } from "../fernhollow/app/server/seed";

/** Long enough for an election on a busy machine. */
export const PATIENCE = { timeout: 60_000 };

const decoded = (images: HTMLImageElement[]) =>
  images.flatMap((image) => (image.naturalWidth > 0 ? [image.alt] : [])).toSorted();

export function tablet(page: Page, name: string) {
  const screen = page.getByRole("region", { name });
  const field = (label: string) => screen.getByLabel(label, { exact: true });
  const button = (text: string) => screen.getByRole("button", { name: new RegExp(`^${text}`) });
  return {
    screen,
    press: (text: string) => button(text).click(),
    /** Goes to the identity provider's page, and comes back. */
    async signIn(person = name) {
      await button("Sign in").click();
      await page.getByRole("button", { name: new RegExp(`^${person} \\w+,`) }).click();
      await screen.getByRole("heading", { name: person, exact: true }).waitFor();
    },
    /** A decoder ignores the bytes at the end, which make it a file that the server does not have. */
    attach: (photo: string) =>
      screen.getByLabel("Add photo").setInputFiles({
        name: `${photo}.jpg`,
        mimeType: "image/jpeg",
        buffer: Buffer.concat([readFileSync(join(PHOTOS, `${photo}.jpg`)), randomBytes(8)]),
      }),
    /** Waits for exactly these photos to have been fetched and decoded, in any order. */
    sees: (...captions: string[]) =>
      expect
        .poll(() => screen.locator("figure img").evaluateAll(decoded), PATIENCE)
        .toEqual(captions.toSorted()),
    counts: (count: string) =>
      screen.getByRole("heading", { name: `Inspections: ${count}`, exact: true }).waitFor(),
    /** Waits for a button to be disabled, for a reason. */
    mayNot: (text: string, reason: string) =>
      button(text).and(screen.locator(":disabled")).and(screen.getByTitle(reason)).waitFor(),
    setOnline: (online: boolean) => screen.getByRole("switch").setChecked(online),
    choose: (label: string, option: string) => field(label).selectOption(option),
    /** Types, and stays in the field. */
    begin: (label: string, text: string) => field(label).fill(text),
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
    /** With no network an attempt lasts a few milliseconds, which polling would miss. */
    triesToConnect: () =>
      screen.getByRole("status").evaluate(
        (status, { timeout }) =>
          new Promise<void>((resolve, reject) => {
            setTimeout(() => reject(new Error("it has not tried to connect")), timeout);
            const look = () => status.textContent === "Connecting" && resolve();
            new MutationObserver(look).observe(status, { attributes: true });
            look();
          }),
        PATIENCE,
      ),
    /** Waits for the outbox to hold exactly these entries of a kind, each given by part of its text. */
    holds: (kind: "pending" | "rejected" | "conflict" | "unsaved", ...texts: string[]) =>
      expect
        .poll(() => screen.locator(`.${kind}`).allTextContents(), PATIENCE)
        .toEqual(texts.map((text) => expect.stringContaining(text))),
  };
}
