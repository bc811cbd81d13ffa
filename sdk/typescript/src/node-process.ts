/** Reaches the modules of Node.js without an import, which a bundler for browsers would refuse. */

const { process } = globalThis as { process?: Partial<NodeJS.Process> };

/** It is undefined in a browser. */
export const nodeProcess = process?.getBuiltinModule ? (process as NodeJS.Process) : undefined;
