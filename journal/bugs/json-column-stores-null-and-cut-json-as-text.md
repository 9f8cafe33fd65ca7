# A column of JSON stored `NULL` and cut JSON as text

**Found by** an independent test of the connectors.

**How it showed.** The cells `NULL` and `\N`, and JSON that was cut short, became strings, with exit 0.

**Cause.** Any cell that was not JSON was taken for text.

**Fix.** Such a null stops the import as it does in a column of text, and is simply null in a list's column. A cell that starts as JSON does must be JSON.

**Test.** `TestAColumnOfJSONTakesNoNullOrCutValueForText` in `internal/ops/cli/import_test.go`.

**Cost.** Text such as `[urgent] call` must be written as a JSON string.
