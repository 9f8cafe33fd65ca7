# Search missed units and codes that the guide says it finds

**Found by** independent tests of the SDK.

**How it showed.** `1.5 bar` missed "Set to 1.5bar.", `230 v` missed "230V/50Hz", `104` missed "ТП104", and `valve-104` missed "VALVE 104". "1½" was found by `11`, and a search for 𠮷 matched every record.

**Cause.** A word was cut between a number and letters only in two narrow cases, both of ASCII. Letters beyond U+FFFF counted as blanks.

**Fix.** A word is cut wherever digits and other letters meet, and a number is joined to any word before it. Fractions are parted from their whole number, and Burmese and Tibetan are cut too.

**Test.** [search.test.ts](../../js/client/test/search.test.ts).

**Cost.** Each saved index is built once more. Texts with many codes have more terms, which was not measured.
