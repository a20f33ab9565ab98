import { checkToken } from "../src/index.js";
import type { LinkProblem } from "./status-texts.js";

/** What a link carries in its fragment, which no server sees. */
export interface Link {
  token: string;
  urls: string[];
  /** A problem that is evident without asking a node. */
  problem?: LinkProblem;
}

export function parseLink(fragment: string): Link {
  const parameters = new URLSearchParams(fragment.slice(1));
  const token = parameters.get("token")?.trim() ?? "";
  const urls = parameters
    .getAll("url")
    .filter((url: string): boolean => /^(ws|http)s?:\/\//.test(url) && URL.canParse(url));
  if (!token) return { token, urls, problem: "missing" };
  return { token, urls, problem: urls.length > 0 && /^[\w-]+\.[\w-]+\.[\w-]+$/.test(token) ? undefined : "damaged" };
}

/** Finds no problem if no node answers. */
export async function findLinkProblem({ token, urls, problem }: Link): Promise<LinkProblem | undefined> {
  const status = problem ?? (await checkToken(urls, token));
  return status === "valid" || status === "unknown" ? undefined : status;
}
