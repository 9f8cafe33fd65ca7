// The clients of one release, and the apps that are built on them.

import fs from "node:fs";
import type { App, Client, Device, DeviceOptions } from "../../harness/devices/device.ts";
import { GoDevice } from "../../harness/devices/go.ts";
import { DeviceHost } from "../../harness/devices/host.ts";
import { HttpDevice } from "../../harness/devices/http.ts";
import { KotlinDevice } from "../../harness/devices/kotlin.ts";
import { loadSdk } from "../../harness/devices/load-sdk.js";
import { SdkDevice } from "../../harness/devices/sdk.ts";
import { generateSchema, type Product } from "../../harness/product.js";
import type { IsOn } from "./switches.ts";
import { collectionsOf } from "./workload/screen.ts";

interface Setting {
  product: Product;
  /** A folder to create, for the apps' schemas. */
  dir: string;
  isOn: IsOn;
  isHarsh?: boolean;
}

export class Libraries {
  /** The app of each version. */
  readonly apps: Record<number, App> = {};
  private sdk!: Parameters<typeof SdkDevice.open>[0];
  private sdkDevices = 0;
  private readonly hosts = new Map<string, DeviceHost>();

  private constructor(private readonly setting: Setting) {}

  static async build(setting: Setting, migrations: string, newest: number): Promise<Libraries> {
    const { product, dir, isOn, isHarsh } = setting;
    const libraries = new Libraries(setting);
    fs.mkdirSync(dir);
    for (let version = 1; version <= newest; version++) {
      const schema = await generateSchema(product, migrations, version, dir);
      const collections = collectionsOf(version);
      libraries.apps[version] = { version, schema, migrations, collections, sums: ["hours"] };
    }
    if (isOn("sdk")) libraries.sdk = await loadSdk(product, ...(isHarsh ? ["storage/sqlite"] : []));
    return libraries;
  }

  async open(client: Client, given: DeviceOptions): Promise<Device> {
    const { product, isOn } = this.setting;
    const options = { ...given, app: this.apps[given.app.version] };
    if (client === "http") return new HttpDevice(options);
    if (client === "kotlin")
      return KotlinDevice.open(
        this.host(client, () => KotlinDevice.startHost(product)),
        options,
      );
    if (client === "go" && options.file) return this.openMortal(options);
    if (client === "go")
      return GoDevice.open(
        this.host(client, () => new DeviceHost(product.goDevice)),
        options,
      );
    options.blocksWebSockets = isOn("polling") && this.sdkDevices++ % 3 === 0;
    return SdkDevice.open(this.sdk, options);
  }

  close(): void {
    for (const host of this.hosts.values()) host.close();
  }

  /** A Go device with a file has a process of its own, which is killed in place of being closed. */
  private async openMortal(options: DeviceOptions): Promise<Device> {
    const host = this.host(options.user, () => new DeviceHost(this.setting.product.goDevice));
    const device = await GoDevice.open(host, options);
    device.close = async () => {
      this.hosts.delete(options.user);
      await host.process.end("SIGKILL");
    };
    return device;
  }

  private host(name: string, start: () => DeviceHost): DeviceHost {
    if (!this.hosts.has(name)) this.hosts.set(name, start());
    return this.hosts.get(name)!;
  }
}
