/** Shares a browser's HTTP/1.1 connections to an indexer among the feeds of all tabs of an origin. */

/** A browser opens this many to one host, and queues further requests. */
const MAX_CONNECTIONS = 6;
/** Bounds the handshakes of a busy feed. An idle one has its second event after 2 s. */
const MIN_STREAM_DURATION_MS = 1000;
const LINE_FEED = 10;

/** Takes each chunk of a response, and returns whether the response must end after it. */
type EndCheck = (chunk: Uint8Array) => Promise<boolean> | boolean;

/**
 * Runs `exchange` for a request to `url`. If feeds would hold every connection, each ends its stream
 * between two events, so that queued requests pass. The core then reconnects to the same indexer.
 */
export async function shareConnection(
  url: string,
  exchange: (mustEnd: EndCheck) => Promise<void>,
): Promise<void> {
  const { host, pathname } = new URL(url);
  // Node.js has no such limit, and an insecure context has no locks.
  const hasLocks = "location" in globalThis && "locks" in navigator;
  if (!hasLocks || !pathname.endsWith("/feed/stream")) return exchange(() => false);
  const name = `quorumpay-feed:${host}`;
  let [eventCount, startTime] = [0, 0];
  const mustEnd = async (chunk: Uint8Array) => {
    if (chunk.at(-1) !== LINE_FEED || chunk.at(-2) !== LINE_FEED) return false;
    if (++eventCount === 1) startTime = performance.now();
    if (performance.now() - startTime < MIN_STREAM_DURATION_MS) return false;
    const { held = [] } = await navigator.locks.query();
    return held.filter((lock) => lock.name === name).length >= MAX_CONNECTIONS;
  };
  await navigator.locks.request(name, { mode: "shared" }, () => exchange(mustEnd));
}
