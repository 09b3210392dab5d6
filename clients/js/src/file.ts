import { execFile } from "node:child_process";
import { constants } from "node:fs";
import { open, rm } from "node:fs/promises";
import { join, resolve } from "node:path";
import { promisify } from "node:util";

/** UV_FS_O_EXLOCK of libuv on Windows: nobody else can open the content until the file is closed. */
const WINDOWS_EXCLUSIVE_LOCK = 0x10000000;

/** Writes a new file that only the user can read. It never overwrites, and leaves no file after a failure. */
export async function createPrivateFile(path: string, content: string): Promise<void> {
  const isWindows = process.platform === "win32";
  const flags = constants.O_WRONLY | constants.O_CREAT | constants.O_EXCL | (isWindows ? WINDOWS_EXCLUSIVE_LOCK : 0);
  const file = await open(path, flags, 0o600);
  try {
    if (isWindows) await restrictAccessList(path);
    await file.writeFile(content);
    await file.sync();
  } catch (error) {
    await file.close();
    await rm(path, { force: true });
    throw error;
  }
  await file.close();
}

/** Replaces the inherited access list of path with one that names only the user. Node.js has no call for that. */
async function restrictAccessList(path: string): Promise<void> {
  const account = await runSystemProgram("whoami.exe", "/user", "/fo", "csv", "/nh");
  const securityId = /"(S-[\d-]+)"\s*$/.exec(account)?.[1];
  if (!securityId) throw new Error(`whoami.exe printed ${JSON.stringify(account)}, expected a security identifier`);
  await runSystemProgram("icacls.exe", resolve(path), "/inheritance:r", "/grant:r", `*${securityId}:F`);
}

async function runSystemProgram(name: string, ...parameters: string[]): Promise<string> {
  const program = join(process.env.SystemRoot ?? "C:\\Windows", "System32", name);
  return (await promisify(execFile)(program, parameters, { windowsHide: true })).stdout;
}
