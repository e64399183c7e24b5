/** The program that served this page. It admits visitors, and shows and kills nodes. */

export interface Pass {
  readonly token: string;
  readonly character: number;
  readonly map_cells: number;
  readonly view_radius: number;
}

export interface ClusterNode {
  readonly url: string;
  /** Its role if it serves, or else `down`, `starting`, `waiting` or `silent`. */
  readonly state: string;
  readonly serves: boolean;
}

async function ask<T>(path: string, request?: RequestInit): Promise<T> {
  const response = await fetch(path, request);
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

export const join = (name: string) => ask<Pass>("join", { method: "POST", body: name });
export const listNodes = () => ask<ClusterNode[]>("nodes");
export const killPrimary = () => ask<ClusterNode[]>("kill-primary", { method: "POST" });
