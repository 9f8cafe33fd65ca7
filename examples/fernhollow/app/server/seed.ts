import { open } from "@shapeshift-sync/client";
import { memory } from "@shapeshift-sync/client/memory";
import { SPACE } from "../src/cluster";
import { schema, type InspectionsInput } from "../src/schema/v1";

const INSPECTIONS: InspectionsInput[] = [
  {
    id: "pump-7",
    title: "Foss Bank pump 7",
    address: "4 Mill Lane, York, YO1 7HH",
    status: "WIP",
    inspector: "Ana",
    pressure_psi: 60,
    depth_cm: 120,
    location: "53.96,-1.08",
    fax: "01904 496 012",
    notes: "Slight weep at the outlet flange",
    photos: [{ url: "photos/flange.jpg", caption: "Flange" }],
  },
  {
    id: "valve-9",
    title: "Kirkgate valve 9",
    address: "18 Kirkgate, Leeds, LS1 6BY",
    status: "new",
    inspector: "Ben",
    pressure_psi: 45,
    depth_cm: 85,
    location: "53.8,-1.54",
  },
  {
    id: "tunnel-2",
    title: "Standedge main",
    address: "Waters Road, Marsden, HD7 6NQ",
    status: "closed",
    inspector: "Cleo",
    pressure_psi: 72,
    depth_cm: 340,
    location: "53.6,-1.94",
    notes: "Joints sound from end to end",
  },
];

/** Files the first inspections, as version 1 wrote them. */
export async function seed(url: string[]): Promise<void> {
  const db = await open({ url, schema, storage: memory(), spaces: [SPACE] });
  await db.transact(SPACE, ({ inspections }) => {
    for (const inspection of INSPECTIONS) inspections.create(inspection);
  });
  await db.synced();
  await db.close();
}
