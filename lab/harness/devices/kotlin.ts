// Devices that run the Kotlin library. Their process, built from ../../native/kotlin/device, takes the Go devices' commands.

import type { Product } from "../product.js";
import { namedOp } from "./device.ts";
import type { Client, Edit, Op, Records, Row, Style } from "./device.ts";
import { GoDevice } from "./go.ts";
import { DeviceHost } from "./host.ts";

type Shown = { fields: Row; view?: string };

export class KotlinDevice extends GoDevice {
  override readonly client: Client = "kotlin";
  /** The token that a Kotlin app's form would hold with each record. */
  private readonly views = new WeakMap<Row, string | undefined>();

  static startHost({ kotlinDevice, server }: Product): DeviceHost {
    return new DeviceHost(kotlinDevice, [], undefined, { ...process.env, SHAPESHIFT_BIN: server });
  }

  override async read() {
    const [{ spaces }, { collections }] = [this.options, this.app];
    const shown = await this.call<Record<string, Record<string, Shown[]>>>("read-shown", {
      spaces,
      collections,
    });
    const all: Record<string, Records> = {};
    for (const space of spaces) {
      all[space] = {};
      for (const name of collections) {
        for (const { fields, view } of shown[space][name]) this.views.set(fields, view);
        all[space][name] = shown[space][name].map(({ fields }) => fields);
      }
    }
    return all;
  }

  override save(space: string, ops: readonly Op[], style: Style) {
    const named = ops.map((op) => ({
      ...namedOp(op, style),
      view: op.op === "create" ? undefined : this.views.get(op.shown),
    }));
    return this.call<Edit | undefined>("save", { space, ops: named });
  }

  keep(key: string, side: "lost" | "won") {
    return this.withConflict(key, "keep", { side });
  }
}
