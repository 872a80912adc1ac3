// Types that the page's own files share.

/** An element as a view wants it. */
interface Description { tag: string; properties: Record<string, any>; children: Content[] }
type Content = Description | string | false | null | undefined | Content[];

type Properties<E> = Partial<{ [Name in keyof E as Name extends "style" ? never : string extends Name ? never : Name]: E[Name] }> & {
  /** Tells an element from its siblings, so that it is kept when they come and go. */
  key?: string | number;
  style?: Partial<CSSStyleDeclaration>;
  /** Runs once the page is drawn, at first and whenever `on` changes. */
  effect?: { on: unknown; run: (element: E) => void };
};

/** What has come so far. Stale data answers an earlier question, or came before the error. */
interface Reading<Data> { data?: Data; error?: Error; isStale: boolean }
interface ReadOptions<Data> {
  /** How long after an answer to ask again, if ever. A hidden tab waits. */
  againMs?: (data: Data) => number | undefined;
  isOutdated?: (data: Data) => boolean;
  /** The answer, if it has been read ahead. */
  ready?: Data;
}

/** Where values are read. The slot stays the same through a step, and the moment changes whenever a value may have. */
interface Context { slot: string; moment: string; scope: Scope; isOver?: boolean }

interface Session {
  user?: User;
  state?: FleetState;
  /** The coordinator does not answer, so the state may be old. */
  isLost?: boolean;
  /** Why the last hold ended. */
  ending?: string;
  /** The stop that was kept as a snapshot then. */
  keptStop?: string;
  /** The addresses of all coordinators, and when to ask for them again. */
  coordinators?: string[];
  coordinatorsDue?: number;
  /** When the fleet was last known to be held. */
  heldAt?: number;
  /** Why the user must log in again. */
  problem?: unknown;
}
