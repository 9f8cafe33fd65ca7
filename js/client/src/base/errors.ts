/** Why a call failed. The server's objections to an edit are verdicts, and only a move or a look-up can be "refused". */
export type ErrorCode =
  | "invalid"
  | "too_large"
  | "record_missing"
  | "record_deleted"
  | "id_taken"
  | "refused"
  | "offline"
  | "storage"
  | "file_unavailable"
  | "upload_failed"
  | "upgrade_required"
  | "closed";

/** What the SDK throws. */
export class ShapeshiftError extends Error {
  override name = "ShapeshiftError";

  constructor(
    readonly code: ErrorCode,
    message: string,
    options?: ErrorOptions,
  ) {
    super(message, options);
  }
}

export function invalid(message: string): ShapeshiftError {
  return new ShapeshiftError("invalid", message);
}

export const closedError = () => new ShapeshiftError("closed", "the database is closed");

export function messageOf(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

/** Reports whether a storage error says that there is no room, as IndexedDB or SQLite puts it. */
export function isFull(error: unknown): boolean {
  const { name, message } = ((error as Error).cause ?? {}) as Error;
  return name === "QuotaExceededError" || /database or disk is full/.test(message);
}
