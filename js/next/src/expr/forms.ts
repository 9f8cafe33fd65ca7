import { asBool, asList, type Evaluator, isMap, type Run, settle } from "./run.js";
import { compare, has, index, tryIndex } from "./values.js";

/** One use of an operation, with its arguments compiled. */
export interface Site {
  args: Evaluator[];
  /** Locals in scope, which is also the index of one bound here. */
  scope: number;
  /** Nodes in the arguments after the first. */
  bodyNodes: number;
}

type Build = (site: Site) => Evaluator;

/** An operation that decides for itself which arguments to evaluate and what to weigh. */
type Form = [least: number, most: number, build: Build, binds?: boolean];

export const forms: Record<string, Form> = {
  null: [0, 0, () => () => null],
  isNull: [1, 1, isNull],
  orElse: [2, 2, orElse],
  if: [3, 3, conditional],
  and: [2, 2, junction(false)],
  or: [2, 2, junction(true)],
  index: [2, 2, access(index)],
  tryIndex: [2, 2, access(tryIndex)],
  has: [2, 2, access(has)],
  bind: [2, 2, bind, true],
  map: [2, 3, mapLoop, true],
  all: [2, 2, quantifier(false), true],
  exists: [2, 2, quantifier(true), true],
  existsOne: [2, 2, existsOne, true],
};

function isNull({ args: [value] }: Site): Evaluator {
  return (run) => value(run) === null;
}

function orElse({ args: [value, fallback] }: Site): Evaluator {
  return (run) => value(run) ?? fallback(run);
}

function conditional({ args: [test, then, otherwise] }: Site): Evaluator {
  return (run) => (asBool(test(run)) ? then(run) : otherwise(run));
}

/**
 * Builds && (which false decides) and || (which true decides). As in CEL, a deciding operand on
 * either side wins over a failure on the other.
 */
function junction(decider: boolean): Build {
  return ({ args: [left, right] }) =>
    (run) => {
      const first = run.absorb(left);
      if (first === decider || asBool(right(run)) === decider) return decider;
      return asBool(settle(first));
    };
}

/** Builds a look-up. It does not weigh the container, so indexing inside a loop stays linear. */
function access(lookup: (container: unknown, key: unknown) => unknown): Build {
  return ({ args: [container, key] }) =>
    (run) =>
      lookup(container(run), run.weigh(key(run)));
}

/** Holds back a failure of the bound value until the body reads it. */
function bind({ args: [value, body], scope }: Site): Evaluator {
  return (run) => {
    run.locals[scope] = run.absorb(value);
    return body(run);
  };
}

/** Binds every item of a list, or key of a map, in turn, until `body` returns false. */
function each(site: Site, run: Run, body: () => boolean): void {
  const source = site.args[0](run);
  const items = isMap(source) ? run.weigh(Object.keys(source)).sort(compare) : asList(source);
  for (const item of items) {
    run.spend(site.bodyNodes);
    run.locals[site.scope] = item;
    if (!body()) return;
  }
}

/** Also serves for filter: a third argument says which items to keep. */
function mapLoop(site: Site): Evaluator {
  const [, transform, keep] = site.args;
  return (run) => {
    const results: unknown[] = [];
    each(site, run, () => {
      if (!keep || asBool(keep(run))) results.push(transform(run));
      return true;
    });
    return results;
  };
}

/** Builds all and exists, which are junctions over the items. */
function quantifier(decider: boolean): Build {
  return (site) => (run) => {
    let result: unknown = !decider;
    each(site, run, () => {
      const value = run.absorb(site.args[1]);
      if (value !== !decider) result = value;
      return result !== decider;
    });
    return asBool(settle(result));
  };
}

function existsOne(site: Site): Evaluator {
  return (run) => {
    let count = 0;
    each(site, run, () => {
      if (asBool(site.args[1](run))) count++;
      return true;
    });
    return count === 1;
  };
}
