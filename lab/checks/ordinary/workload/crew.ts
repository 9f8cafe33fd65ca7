// Five people who share six jobs in two spaces. They take turns, so the history knows exactly what each had seen.

import { Api } from "../../../harness/api.ts";
import type { Cluster } from "../../../harness/cluster.ts";
import type { App, Client, Device, DeviceOptions } from "../../../harness/devices/device.ts";
import { Random } from "../../../harness/random.ts";
import { DISPATCHER, LISTS, type Event } from "../history.ts";
import { CLIENTS, type IsOn } from "../switches.ts";
import { playAbsences } from "./absence.ts";
import { Markers } from "./compose.ts";
import { Dispatcher } from "./dispatcher.ts";
import { Member, type Site } from "./member.ts";

export interface World {
  seed: string;
  isOn: IsOn;
  cluster: Cluster;
  /** The app of each version, with the clients that are shipped now. */
  readonly apps: Record<number, App>;
  openDevice(client: Client, options: DeviceOptions): Promise<Device>;
  /** Is given in a harsh season, in which devices are also launched afresh. */
  count?(what: string): void;
}

/** What has been published. */
export interface Releases {
  /** The newest version, even if it has been rolled back. */
  newest: number;
  /** The version to which an upgrade leads. */
  current: number;
}

/** In every other crew, Cy has a Kotlin app. */
const PEOPLE: [name: string, client: Client][] = [
  ["ana", "sdk"],
  ["bo", "sdk"],
  ["cy", "sdk"],
  ["di", "go"],
  ["ed", "http"],
];

/** The chance that somebody syncs after a turn. One person is offline for about 16 of her turns at a time. */
const SYNC_CHANCES = [0.5, 0.3, 0.2, 0.06, 0.3];

const RELAUNCH_CHANCE = 0.08;

export class Crew {
  private readonly members: Member[] = [];
  /** How each member's device was opened, and the apps of the release that it has. */
  private readonly installed = new Map<Member, { options: DeviceOptions; apps: World["apps"] }>();
  private readonly site: Site;
  private readonly dispatcher: Dispatcher;
  private readonly spaces: string[];
  private readonly syncChances: number[];
  /** The index of the member who never upgrades. */
  private readonly laggard: number;

  constructor(
    private readonly world: World,
    readonly name: string,
  ) {
    const { seed, isOn, cluster } = world;
    const random = new Random(`${seed}/${name}`);
    this.site = {
      random,
      isOn,
      markers: new Markers(),
      history: [],
      newest: 1,
      syncs: 0,
      saves: 0,
    };
    // The two are in different groups, so a move usually crosses shards.
    this.spaces = [`north-${name}:crew`, `south-${name}:crew`];
    const api = new Api(random.shuffle(cluster.urls), cluster.token(DISPATCHER, this.spaces));
    this.dispatcher = new Dispatcher(api, this.spaces, random, this.history);
    this.syncChances = [...random.shuffle(SYNC_CHANCES.slice(0, -1)), SYNC_CHANCES.at(-1)!];
    this.laggard = random.below(PEOPLE.length);
  }

  get history(): Event[] {
    return this.site.history;
  }

  async start({ current }: Releases): Promise<void> {
    const { cluster, apps, isOn, openDevice } = this.world;
    const { random, markers } = this.site;
    await this.dispatcher.createJobs(markers, LISTS.filter(isOn));
    const badLink = random.below(PEOPLE.length);
    for (const [i, [name, wanted]] of PEOPLE.entries()) {
      const user = `${name}-${this.name}`;
      const app = apps[i === this.laggard ? 1 : 1 + random.below(current)];
      const urls = random.shuffle(i === badLink ? cluster.proxyUrls : cluster.urls);
      const options = {
        user,
        app,
        urls,
        spaces: this.spaces,
        token: cluster.token(user, this.spaces),
      };
      const client = name === "cy" && Number(this.name) % 2 === 1 ? "kotlin" : wanted;
      const device = await openDevice(isOn(client) ? client : CLIENTS.find(isOn)!, options);
      this.members.push(new Member(this.site, user, device, app.version));
      this.installed.set(this.members.at(-1)!, { options, apps });
    }
    await this.syncAll();
    if (!(["sdk", "offline", "keeps", "job-moves"] as const).every(isOn)) return;
    const client = this.laggard % 2 === 0 && isOn("go") ? "go" : "sdk";
    this.history.push(...(await playAbsences(this.world, this.name, client)));
  }

  /** Works until the crew has made this many saves in all, or has deleted every job. */
  async work(saves: number, releases: Releases): Promise<void> {
    const { site } = this;
    const { random, isOn } = site;
    site.newest = releases.newest;
    for (let turns = 20 * (saves - site.saves); site.saves < saves && turns > 0; turns--) {
      const member = random.weighted(this.members, ({ device }) =>
        device.client === "http" ? 0.3 : 1,
      );
      await this.takeTurn(member, releases);
      if (isOn("close") && random.chance(0.08)) await this.changePermit(member);
      if (isOn("job-moves") && random.chance(0.02)) await this.dispatcher.moveJob();
    }
  }

  /** After a restore, everybody sends what the cluster has lost, in any order. */
  async recover(): Promise<void> {
    this.history.push({ type: "restore" });
    for (const member of this.site.random.shuffle(this.members)) await member.sync(true);
    await this.syncAll();
  }

  /** Delivers everything, has everybody ask for what she lost, and lets everybody see the result. */
  async finish(): Promise<void> {
    await this.syncAll();
    for (const member of this.members) await member.settleAll();
    // The second round tells those whose loss only a later reader could see.
    await this.syncAll();
    await this.syncAll();
    for (const member of this.members) await member.device.close();
  }

  private async syncAll(): Promise<void> {
    for (const member of this.site.random.shuffle(this.members)) await member.sync();
  }

  private async takeTurn(member: Member, { current }: Releases): Promise<void> {
    const { random, isOn } = this.site;
    const index = this.members.indexOf(member);
    const isOnline = member.device.client === "http" || !isOn("offline");
    const mayUpgrade = isOn("upgrades") && index !== this.laggard && member.version !== current;
    if (mayUpgrade && random.chance(0.08)) {
      await member.install(this.installed.get(member)!.apps[current]);
      if (isOnline) await member.sync();
    }
    if (!isOn("offline")) await member.sync();
    await member.work();
    await this.perhapsRelaunch(member);
    if (!isOnline && !random.chance(this.syncChances[index])) return;
    await member.sync();
    await member.react();
    // An HTTP writer has no queue, so a retry goes at once.
    if (isOnline && this.history.at(-1)!.type === "retry") await member.sync();
  }

  /** A launch brings the clients that are shipped now. The laggard keeps hers, and so is not launched again once there are newer ones. */
  private async perhapsRelaunch(member: Member): Promise<void> {
    const { apps, count, openDevice } = this.world;
    const { client } = member.device;
    if (!count || client === "http" || !this.site.random.chance(RELAUNCH_CHANCE)) return;
    const installed = this.installed.get(member)!;
    const isUpdate = installed.apps !== apps;
    if (isUpdate && this.members.indexOf(member) === this.laggard) return;
    if (member.hasUnsent)
      count(`${isUpdate ? "updates" : "relaunches"} of ${client} with pending edits`);
    installed.apps = apps;
    await member.relaunch(() =>
      openDevice(client, { ...installed.options, app: apps[member.version] }),
    );
  }

  /** Grants a permit for which a member waits, or else withdraws one. */
  private changePermit({ waitingFor }: Member): Promise<void> {
    const { random } = this.site;
    if (waitingFor.length > 0) return this.dispatcher.setPermit(random.pick(waitingFor), true);
    return this.dispatcher.setPermit(this.dispatcher.anyJob(), random.chance(0.3));
  }
}
