// Fernhollow's staff. A real provider would read these from its directory.

const [TWELVE, NINE] = ["north:crew-12", "north:crew-9"];

export const PEOPLE: Record<string, { name: string; role: string; crews: string[] }> = {
  ana: { name: "Ana", role: "technician", crews: [TWELVE] },
  ben: { name: "Ben", role: "technician", crews: [TWELVE] },
  cleo: { name: "Cleo", role: "supervisor", crews: [TWELVE] },
  dev: { name: "Dev", role: "dispatcher", crews: [TWELVE, NINE] },
  eve: { name: "Eve", role: "technician", crews: [NINE] },
  finn: { name: "Finn", role: "contractor", crews: [TWELVE] },
};
