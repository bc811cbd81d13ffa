/** One JSON request to a gateway or an indexer, within bounds on time and size. */

import { joinBytes } from "./codec.js";
import { GatewayError, QuorumPayError, reportMalformed } from "./errors.js";
import { Field } from "./json.js";

/**
 * 64 kbit/s. Each byte in either direction extends the timeout by its duration at this rate. Socket
 * buffers and proxies hide when a request has really left, so its size counts from the start.
 */
const MIN_BYTES_PER_MS = 8;
/** The pause after a `Retry-After` header. It is fixed, so that a gateway cannot stall the client. */
const RETRY_AFTER_MS = 1000;
const VERSION_HEADER = "quorumpay-protocol";

interface Request<T> {
  readonly path: string;
  /** Makes the request a POST. */
  readonly body?: object;
  /** Returns the `Authorization` header for a Unix time in milliseconds. */
  readonly authorize?: (timeMs: number) => string;
  readonly parse: (response: Field) => T;
}

export class Transport {
  constructor(
    private readonly url: string,
    private readonly timeoutMs: number,
    /** The most by which a response may be longer than its request. */
    private readonly maxExtraBytes: number,
    /** Indexers have none. */
    private readonly protocolVersion?: string,
  ) {}

  /** Returns the parsed response, or throws a `GatewayError`. */
  async sendRequest<T>(request: Request<T>): Promise<T> {
    try {
      let [response, text] = await this.exchangeBytes(request, Date.now());
      const date = response.headers.get("date");
      if (request.authorize && response.status === 401 && date) {
        // A device with a wrong clock must still pay.
        [response, text] = await this.exchangeBytes(request, Date.parse(date));
      }
      const subject = `response (HTTP status ${response.status})`;
      const json = new Field(
        reportMalformed(subject, (): unknown => text && JSON.parse(text)),
        subject,
      );
      const code = response.ok ? undefined : json.getMember("code").getString();
      this.checkVersion(response);
      if (code === undefined || code === "superseded") return request.parse(json);
      const retryAfterMs = response.headers.has("retry-after") ? RETRY_AFTER_MS : 0;
      throw new GatewayError(code, JSON.stringify(json.getMember("detail").value), retryAfterMs);
    } catch (error) {
      if (error instanceof GatewayError) throw error;
      const code = error instanceof QuorumPayError ? "invalid_reply" : "unreachable";
      throw new GatewayError(code, `${this.url}: ${String(error)}`);
    }
  }

  private checkVersion(response: Response): void {
    const version = response.headers.get(VERSION_HEADER) ?? "2 or older";
    if (this.protocolVersion && version !== this.protocolVersion) {
      const detail = `has protocol version ${version}, and this SDK needs ${this.protocolVersion}`;
      throw new GatewayError("unsupported_version", `${this.url} ${detail}`);
    }
  }

  private async exchangeBytes(
    request: Request<unknown>,
    timeMs: number,
  ): Promise<[Response, string]> {
    const body = request.body && JSON.stringify(request.body);
    const headers = {
      ...(request.authorize && { authorization: request.authorize(timeMs) }),
      ...(this.protocolVersion && { [VERSION_HEADER]: this.protocolVersion }),
      ...(body && { "content-type": "application/json" }),
    };
    const [sentLength, startTime, abortController] = [
      body?.length ?? 0,
      performance.now(),
      new AbortController(),
    ];
    let receivedLength = 0;
    let timer: ReturnType<typeof setTimeout> | undefined;
    const checkDeadline = () => {
      const elapsedMs = Math.round(performance.now() - startTime);
      const limitMs = this.timeoutMs + (sentLength + receivedLength) / MIN_BYTES_PER_MS;
      if (elapsedMs < limitMs) timer = setTimeout(checkDeadline, limitMs - elapsedMs);
      else abortController.abort(new Error(`${receivedLength} bytes arrived in ${elapsedMs} ms`));
    };
    const chunks: Uint8Array[] = [];
    const sink = new WritableStream<Uint8Array>({
      write: (chunk) => {
        receivedLength += chunk.length;
        const limit = sentLength + this.maxExtraBytes;
        if (receivedLength > limit) {
          throw new GatewayError("reply_too_large", `${this.url} sent over ${limit} bytes`);
        }
        chunks.push(chunk);
      },
    });
    checkDeadline();
    try {
      const { signal } = abortController;
      const options = { method: body ? "POST" : "GET", headers, body, signal };
      const response = await fetch(`${this.url}/v1/${request.path}`, {
        ...options,
        redirect: "error",
      });
      await response.body?.pipeTo(sink, { signal });
      return [response, new TextDecoder().decode(joinBytes(chunks))];
    } finally {
      clearTimeout(timer);
    }
  }
}
