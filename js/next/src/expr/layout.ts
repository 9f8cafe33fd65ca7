import { asString, BAD_SYNTAX, need, OUT_OF_RANGE } from "./run.js";
import { lowerAscii } from "./text.js";
import { asInstant, asZone, type Civil, formatZone, Instant, toInstant } from "./timestamp.js";

const MONTHS =
  "January February March April May June July August September October November December".split(
    " ",
  );
const DAYS = "Sunday Monday Tuesday Wednesday Thursday Friday Saturday".split(" ");
const HALVES = ["AM", "PM"];

/** The first year that two digits can mean, as in POSIX. */
const PIVOT_YEAR = 1969;

/** A piece of a layout: literal text, or % with an optional dash and a letter, as in strftime. */
const PIECE = /([^%]+)|%(-?)(.?)/g;

export function formatTime([value, layout, zone]: unknown[]): string {
  const instant = new Instant(asInstant(value).nanos, asZone(zone));
  const fields = fieldsOf(instant);
  return asString(layout).replace(PIECE, (_, literal?: string, dash?: string, letter = "") => {
    const text = literal ?? fields[letter];
    need(text, BAD_SYNTAX);
    return dash && text.length === 2 ? text.replace(/^0/, "") : text;
  });
}

function fieldsOf(instant: Instant): Record<string, string | undefined> {
  const date = instant.local();
  const [Y, m, d, H, M, S, L] = date.toISOString().split(/\D/);
  const hour = date.getUTCHours();
  const B = MONTHS[date.getUTCMonth()];
  const A = DAYS[date.getUTCDay()];
  const I = String(hour % 12 || 12).padStart(2, "0");
  const p = HALVES[hour < 12 ? 0 : 1];
  const z = formatZone(instant.zone).replace(":", "");
  return {
    Y,
    y: Y.slice(2),
    m,
    d,
    H,
    I,
    M,
    S,
    L,
    p,
    B,
    b: B.slice(0, 3),
    A,
    a: A.slice(0, 3),
    z,
    "%": "%",
  };
}

export function parseTime([text, layout, zone]: unknown[]): Instant {
  const reader = new TimeReader(asString(text), asZone(zone));
  for (const [, literal, , letter] of asString(layout).matchAll(PIECE)) {
    if (literal || letter === "%") reader.skip(literal ?? letter);
    else reader.read(letter);
  }
  return reader.finish();
}

const CLOCK_FIELDS = {
  m: "month",
  d: "day",
  H: "hour",
  I: "hour",
  M: "minute",
  S: "second",
} as const;

/** Consumes text, directive by directive. */
class TimeReader {
  private readonly civil: Civil;
  private fraction = "";
  private twelveHour = false;
  private afternoon = false;

  constructor(
    private rest: string,
    zone: number,
  ) {
    this.civil = { year: 1970, month: 1, day: 1, hour: 0, minute: 0, second: 0, zone };
  }

  skip(literal: string): void {
    need(this.rest.startsWith(literal), BAD_SYNTAX);
    this.rest = this.rest.slice(literal.length);
  }

  read(letter: string): void {
    const { civil } = this;
    if (letter === "H" || letter === "I") this.twelveHour = letter === "I";
    if (letter in CLOCK_FIELDS) {
      civil[CLOCK_FIELDS[letter as keyof typeof CLOCK_FIELDS]] = Number(this.take(/^\d\d?/));
    } else if (letter === "Y") {
      civil.year = Number(this.take(/^\d{4}/));
    } else if (letter === "y") {
      civil.year = PIVOT_YEAR + ((Number(this.take(/^\d\d/)) + 100 - (PIVOT_YEAR % 100)) % 100);
    } else if (letter === "L") {
      this.fraction = this.take(/^\d{1,9}/);
    } else if (letter === "p") {
      this.afternoon = this.name(HALVES, false) === 1;
    } else if (letter === "b" || letter === "B") {
      civil.month = this.name(MONTHS, letter === "b") + 1;
    } else if (letter === "a" || letter === "A") {
      this.name(DAYS, letter === "a");
    } else {
      need(letter === "z", BAD_SYNTAX);
      civil.zone = asZone(this.take(/^(Z|[+-]\d\d:?\d\d)/).replace(/(\d\d)(\d\d)/, "$1:$2"));
    }
  }

  finish(): Instant {
    const { civil } = this;
    need(this.rest === "", BAD_SYNTAX);
    if (this.twelveHour) {
      need(civil.hour >= 1 && civil.hour <= 12, OUT_OF_RANGE);
      civil.hour = (civil.hour % 12) + (this.afternoon ? 12 : 0);
    }
    return toInstant(civil, this.fraction);
  }

  private take(form: RegExp): string {
    const text = form.exec(this.rest)?.[0];
    need(text, BAD_SYNTAX);
    this.skip(text);
    return text;
  }

  /** Reads one of `names`, or its first three letters if `short`, ignoring ASCII case. */
  private name(names: string[], short: boolean): number {
    for (const [i, full] of names.entries()) {
      const name = short ? full.slice(0, 3) : full;
      const ahead = this.rest.slice(0, name.length);
      if (lowerAscii(ahead) === lowerAscii(name)) {
        this.skip(ahead);
        return i;
      }
    }
    throw BAD_SYNTAX;
  }
}
