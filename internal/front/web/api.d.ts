// The parts of internal/api that the page uses.

interface User { name: string; role: string; groups?: string }
interface Hold { owner: string; reason: string; expires: string }
type Basis = "happened" | "earlier" | "predicted" | "what-if";
interface Hit {
  id: string; breakpoint: number; process: string; group: string; host: string;
  file: string; line: number; function: string; owner: string;
  kind: "stop" | "capture" | "log" | "snapshot" | "step" | "undecided"; time: string; message?: string; inferred?: boolean; note?: string; warning?: string; trace?: string;
  returned?: Variable[]; not_allowed?: boolean; error?: string; passes?: number; until?: string; basis?: Basis; edge?: string;
}
interface FleetState {
  version: number; state: "running" | "paused"; stop: number;
  hit: Hit | null; stepped_from?: string; queued: number; sets?: number; holds?: Hold[]; notice?: string; kept_stop?: string; kept?: Hit; lag_warning?: string;
}
interface Readiness { only_in_windows?: boolean; always?: boolean; windows?: { user: string }[] }
interface Clock { rate: number; lag_seconds: number; brake?: string; stops_off?: string; learning?: boolean; catching_up?: boolean; repaying?: boolean; lag_warning?: string }
interface Host { name: string; address: string; silent?: boolean }
interface Process { name: string; group: string; host: string; pid: number; build?: string; not_go?: boolean; may_exec?: boolean; note?: string; warning?: string }
interface Status extends FleetState {
  clock: Clock; readiness?: Readiness; disk?: string; gap?: string; costs?: Cost[]; crashed?: Crash[];
  outside?: { name: string; reason: string }[]; hosts: Host[] | null; processes: Process[] | null;
}
interface HostStop { host: string; stop_ms: number; offset_ms: number }
interface Breakpoint {
  id: number; group: string; location: string; file?: string; line?: number; owner: string;
  condition?: string; capture?: boolean; snapshot?: boolean; record?: number; log?: string; mine?: boolean; trace?: string; disabled?: boolean; idle?: boolean; only_in_windows?: boolean; always_ready?: boolean;
  armed: number; pending?: boolean; hits: number; skipped?: number; undecided?: number; faults?: { reason: string; passes: number; members?: number }[];
  header?: string; query?: string; baggage?: string;
  hit_condition?: string; unarmed?: { process: string; reason: string }[]; unreached?: string[]; warning?: string;
}
interface Variable {
  name: string; type: string; value: string; unavailable?: boolean; inferred?: boolean; basis?: Basis; expr?: string;
  len?: number; indexed?: boolean; nested?: boolean; children?: Variable[];
}
interface Frame {
  gap?: "crashed" | "returned" | "unreachable" | "untraced" | "unserved" | "unknown" | "not-read" | "too-late" | "not-kept" | "not-allowed" | "foreign" | "outside";
  address?: string; awaits?: { kind: string; address?: string; query?: string };
  process: string; group: string; host: string; function: string; file: string; line: number;
  name?: string; source_sum?: string; library?: boolean; hop: number; tie?: string; unproven?: boolean; forwarded?: boolean;
  plumbing?: boolean; line_inferred?: boolean; may_be_fetched?: boolean; loop?: string;
}
interface Call { frames: Frame[] | null; title: number; on_path?: boolean; tie?: string; calls?: Call[] }
interface Stack { hit?: Hit; frames: Frame[]; live: boolean; running?: boolean; snapshot?: boolean; lacks?: string[]; processes?: string[]; opening?: number }
interface Scope { hit: string; process?: string; goroutine?: number; frame?: number }
interface GoroutineStack { state: string; frames: Frame[] | null; count: number; members: { process: string; ids: number[]; goroutines?: Goroutine[] }[] }
interface Goroutine { id: number; waited_ms?: number; operation?: string }
interface Crash { process: string; host: string; time: string; how: string }
interface ClockSample { time: string; lag_seconds: number }
interface Cost {
  kind: "hold" | "copying" | "brake" | "waiting"; user?: string; breakpoint?: number; host?: string; reason?: string; lost_seconds: number; share: number; now?: boolean;
}
interface InFlight {
  id: string; age_ms: number; operation: string; tag?: string; through: string[]; stream?: boolean;
  process: string; group: string; state: string; function: string; file: string; line: number; unproven?: boolean; waits_for?: string; may_wait_for?: string;
}
interface RequestList { requests: InFlight[] | null; possible_cycles?: string[][]; unlisted: { host: string; process?: string; why: string }[] }
interface LoggedCall {
  operation: string; process: string; group: string; depth: number; start_ms: number; duration_ms: number;
  finished: boolean; status: string; request?: string; reply?: string; leads_to_hit?: boolean;
}
interface Cursor { index: number; hit: string }
interface HitFilter { breakpoint?: number; owner?: string; group?: string; process?: string; trace?: string; kind?: string; before?: number }
interface HitList { hits: Hit[] | null; next: Cursor; indexes?: number[]; older?: number; restarted?: boolean; incomplete?: string; notes?: string[] }
interface BreakpointSpec {
  group: string; location: string; condition?: string; times?: number; snapshot?: boolean; checkpoints?: boolean; capture?: boolean; record?: number; log?: string; mine?: boolean;
}
interface Output { kind: "log" | "send" | "file"; process: string; to: string; text: string; omitted?: number }
interface CopyStep { hit: Hit; output?: Output[]; was?: Variable; now?: Variable }

// Each method's request and reply.
interface Methods {
  whoami: [object, User];
  status: [object, Status];
  watch: [{ after: number }, FleetState];
  timeline: [object, { hosts: HostStop[] | null }];
  breakpoints: [object, { breakpoints: Breakpoint[] }];
  lead: [null, { addresses: string[] | null }];
  break: [BreakpointSpec, Breakpoint];
  "clock-history": [object, { samples: ClockSample[] | null }];
  requests: [{ older_ms: number; group: string; mine: boolean }, RequestList];
  "take-snapshot": [{ request: string } | { group: string }, { hit: Hit }];
  calls: [Scope, { calls: LoggedCall[]; notes?: string[] }];
  clear: [{ id: number }, object];
  hits: [HitFilter & { back: true; after?: Cursor; latest: number; undecided: boolean }, HitList];
  step: [{ kind: string; stop: number }, FleetState];
  continue: [{ stop: number; keep: boolean }, FleetState];
  "end-session": [object, object];
  "step-copy": [Scope & { kind: string; group?: string; location?: string; expr?: string; value?: string; back?: boolean }, CopyStep];
  stack: [Scope, Stack];
  steps: [{ hit: string }, { steps: Hit[] }];
  tree: [Scope, Call];
  locals: [Scope, { variables: Variable[] | null }];
  eval: [Scope & { expr: string; start?: number }, Variable];
  goroutines: [Scope, { stacks: GoroutineStack[] | null; errors?: string[] }];
  symbols: [Partial<Scope> & { kind: "vars" | "sources"; own: boolean; filter?: string }, { names: string[]; more?: number }];
  source: [{ hit?: string; process: string; file: string; sum?: string }, { text: string; notice?: string; unchecked?: string }];
}
