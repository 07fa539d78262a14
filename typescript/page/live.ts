/** Hooks for data that stays current, and says when it is not. */

import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import { messageOf } from "../src/errors.js";
import type { BlockInfo, Client, Event, FeedTopic, View } from "../src/index.js";
import { now, sleep } from "../src/time.js";

/** A gateway waits 2 s for a silent ledger, so a read may take twice that with nothing else amiss. */
const STALE_MS = 4_500;
/** A read that waited out an outage is not long, and must not delay the next for long. */
const PAUSE_MAX_MS = 1_000;
/** A busy feed redraws no more often than this. */
const REDRAW_MS = 150;

export interface Live<T> {
  value?: T;
  /** Why `value` is missing or old. */
  trouble?: string;
}

/** State that starts again whenever `source` changes, so that none is shown under another's name. */
function useLive<T>(source: unknown): [Live<T>, (change: Live<T>) => void] {
  const [, redraw] = useState<object>();
  const cell = useMemo((): { live: Live<T> } => ({ live: {} }), [source]);
  return [cell.live, (change) => redraw((cell.live = { ...cell.live, ...change }))];
}

/**
 * Reads `source` every `everyMs`, and at once when `revision` changes. Reads never overlap, and a slow
 * one is followed by a pause, so that a large account leaves room on a narrow path.
 */
export function usePolled<T>(
  source: string | undefined,
  read: () => Promise<T>,
  everyMs: number,
  revision = 0,
  pauseAfter?: (value: T) => number,
): Live<T> {
  const [live, change] = useLive<T>(source);
  const latest = useRef({ source, read });
  latest.current = { source, read };
  const poll = useMemo(() => {
    let [isReading, isWanted, readAt] = [false, false, Infinity];
    return async () => {
      isWanted = source !== undefined && !document.hidden;
      // A hidden tab reads nothing, so it may be shown again with old figures.
      if (isWanted && !isReading && Date.now() - readAt > everyMs + STALE_MS)
        change({ trouble: "it is being read again" });
      while (isWanted && !isReading) {
        [isReading, isWanted] = [true, false];
        const timer = setTimeout(() => change({ trouble: "no answer in time" }), STALE_MS);
        let pauseMs = 0;
        try {
          const began = now();
          const value = await (latest.current.source === source ? latest.current.read : read)();
          change({ value, trouble: undefined });
          pauseMs = pauseAfter?.(value) ?? Math.min(now() - began, PAUSE_MAX_MS);
        } catch (error) {
          change({ trouble: messageOf(error) });
        }
        clearTimeout(timer);
        await sleep(pauseMs);
        [isReading, readAt] = [false, Date.now()];
      }
    };
  }, [source]);
  useEffect(() => {
    const run = () => void poll();
    const timer = setInterval(run, everyMs);
    document.addEventListener("visibilitychange", run);
    run();
    return () => {
      clearInterval(timer);
      document.removeEventListener("visibilitychange", run);
    };
  }, [poll, revision]);
  return live;
}

/** The state that `start` makes of a feed's snapshot, and that `apply` changes for each event. */
export function useFeed<T>(
  client: Client,
  topic: FeedTopic | undefined,
  start: (view: View, at: BlockInfo) => T,
  apply?: (state: T, event: Event, at: BlockInfo) => void,
): Live<T> {
  const source = JSON.stringify(topic);
  const [live, change] = useLive<T>(source);
  useEffect(() => {
    if (!topic) return;
    let value: T;
    let timer: number | undefined;
    const unsubscribe = client.subscribe(topic, {
      brief: true,
      snapshot: (view, at) => change({ value: (value = start(view, at)) }),
      update(events, at) {
        for (const event of events) apply?.(value, event, at);
        timer ??= window.setTimeout(() => {
          timer = undefined;
          change({ value });
        }, REDRAW_MS);
      },
      error: (error) => change({ trouble: error.message }),
      resumed: () => change({ trouble: undefined }),
    });
    return () => {
      unsubscribe();
      clearTimeout(timer);
    };
  }, [source]);
  return live;
}
