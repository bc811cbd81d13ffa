/**
 * Makes Node.js end the connections of the SDK's requests with a reset. After a normal close, the
 * kernel would still deliver an expired transfer. Browsers have no such option.
 */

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

interface Channels {
  subscribe(name: string, listener: (message: { headers: string; socket: Socket }) => void): void;
}

const configuredHandles = new WeakSet<Handle>();
let isSubscribed = false;

/** `fetch` hides its sockets except on this channel. An own HTTP client would lack its proxy. */
export function enableSocketReset(): void {
  if (isSubscribed) return;
  isSubscribed = true;
  const { process } = globalThis as { process?: { getBuiltinModule?(name: string): unknown } };
  const channels = process?.getBuiltinModule?.("node:diagnostics_channel") as Channels | undefined;
  channels?.subscribe("undici:client:sendHeaders", ({ headers, socket }) => {
    if (headers.includes(VERSION_HEADER)) configureSocket(socket);
  });
}

/** The public `resetAndDestroy` refuses a TLS socket, so this replaces the TCP handle's `close`. */
function configureSocket(socket: Socket): void {
  const handle = socket._handle?._parent ?? socket._handle;
  if (!handle?.reset || configuredHandles.has(handle)) return;
  configuredHandles.add(handle);
  const { close, reset } = handle;
  // A reset fails during a shutdown.
  handle.close = (callback) => (socket.writableEnded ? close : reset).call(handle, callback);
}
