import { readFile } from "node:fs/promises";

const ENCODINGS_BY_MARK: Record<string, string> = { fffe: "utf-16le", feff: "utf-16be" };

/** Returns the content of a file in UTF-8, or in UTF-16 with a byte order mark, without surrounding white space. */
export async function readLine(path: string): Promise<string> {
  const data = await readFile(path);
  return new TextDecoder(ENCODINGS_BY_MARK[data.toString("hex", 0, 2)] ?? "utf-8").decode(data).trim();
}
