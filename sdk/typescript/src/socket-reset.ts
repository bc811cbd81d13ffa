/**
 * Makes Node.js end the connections of the SDK's requests with a reset. After a normal close, the
 * kernel would still deliver an expired transfer. Browsers have no such option.
 */

import { nodeProcess } from "./node-process.js";

/** Only a request to a gateway has this header. */
const VERSION_HEADER = "\r\nquorumpay-protocol:";

type Close = (callback?: () => void) => void;

/** A TLS handle has the TCP handle as its parent. */
interface Handle {
  readonly _parent?: Handle;
  close: Close;
  readonly reset?: Close;
}

interface Socket {
  readonly _handle?: Handle;
  readonly writableEnded: boolean;
}

const openHandles = new Set<Handle>();
let isSubscribed = false;

/** `fetch` hides its sockets except on this channel. An own HTTP client would lack its proxy. */
export function enableSocketReset(): void {
  if (isSubscribed || !nodeProcess) return;
  isSubscribed = true;
  const channels = nodeProcess.getBuiltinModule("node:diagnostics_channel");
  channels.subscribe("undici:client:sendHeaders", (message) => {
    const { headers, socket } = message as { headers: string; socket: Socket };
    if (headers.includes(VERSION_HEADER)) configureSocket(socket);
  });
  nodeProcess.once("exit", () => openHandles.forEach((handle) => handle.close()));
}

/** The public `resetAndDestroy` refuses a TLS socket, so this replaces the TCP handle's `close`. */
export function configureSocket(socket: Socket): void {
  const handle = socket._handle?._parent ?? socket._handle;
  if (!handle?.reset || openHandles.has(handle)) return;
  openHandles.add(handle);
  const { close, reset } = handle;
  handle.close = (callback) => {
    openHandles.delete(handle);
    // A reset fails during a shutdown.
    (socket.writableEnded ? close : reset).call(handle, callback);
  };
}
