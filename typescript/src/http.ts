/** One HTTP request to one gateway. */

import { type Reason, Refused, Unreachable, messageOf } from "./errors.js";
import { ATTEMPT_MS } from "./time.js";

/** A successful answer. JSON has arrived whole, while a statement, which may take minutes, streams. */
export async function attempt(
  url: string,
  request: Request,
  silenceMs = ATTEMPT_MS,
): Promise<{ response: Response; json?: unknown }> {
  const silence = new AbortController();
  // Node can lose an abort once it has collected the request, so the wait does not depend on one.
  const unlessSilent = <T>(next: Promise<T>, stop: () => unknown) =>
    new Promise<T>((resolve, reject) => {
      const timer = setTimeout(() => {
        reject(new Error("it did not answer"));
        stop();
      }, silenceMs);
      void next.then(resolve, reject).finally(() => clearTimeout(timer));
    });
  const { method, headers } = request;
  const body = method === "GET" ? null : await request.text();
  const head = await unlessSilent(
    fetch(url, { method, headers, body, redirect: "error", signal: silence.signal }),
    () => silence.abort(),
  );
  const reader = head.body?.getReader();
  const chunks =
    reader &&
    new ReadableStream<Uint8Array>({
      async pull(stream) {
        const stop = () => reader.cancel().catch(() => {});
        const { done, value } = await unlessSilent(reader.read(), stop).catch((cause: unknown) => {
          throw new Unreachable(`its answer broke off: ${messageOf(cause)}`, { cause });
        });
        if (done) stream.close();
        else stream.enqueue(value);
      },
      cancel: (reason) => reader.cancel(reason),
    });
  const response = new Response(chunks, head);
  if (!response.ok) {
    const problem = (await response.json().catch(() => null)) as {
      error?: Reason;
      retry?: string;
    } | null;
    if (problem?.error?.code && problem.retry === "no") throw new Refused(problem.error);
    throw new Error(problem?.error?.message ?? `HTTP ${response.status}`);
  }
  if (head.headers.get("content-type")?.split(";")[0] !== "application/json") return { response };
  const text = await response.text();
  return { response: new Response(text, head), json: JSON.parse(text) };
}
