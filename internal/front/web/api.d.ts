// The parts of internal/api that the page uses.

interface User { name: string; role: string }
interface Hold { owner: string; reason: string; expires: string }
interface Hit {
  id: string; breakpoint: number; process: string; group: string; host: string;
  file: string; line: number; function: string; owner: string;
  kind: "stop" | "capture" | "log" | "snapshot" | "step" | "undecided"; time: string; message?: string; inferred?: boolean; note?: string; warning?: string; trace?: string;
  returned?: Variable[];
}
interface FleetState {
  version: number; state: "running" | "paused"; stop: number;
  hit: Hit | null; queued: number; sets?: number; holds?: Hold[]; notice?: string;
}
interface Clock { rate: number; lag_seconds: number; brake?: string; stops_off?: string; learning?: boolean; catching_up?: boolean; repaying?: boolean; lag_warning?: string }
interface Host { name: string; address: string; silent?: boolean }
interface Process { name: string; group: string; host: string; pid: number; build?: string; not_go?: boolean; may_exec?: boolean; note?: string; warning?: string }
interface Status extends FleetState { clock: Clock; disk?: string; gap?: string; outside?: { name: string; reason: string }[]; hosts: Host[] | null; processes: Process[] | null }
interface HostStop { host: string; stop_ms: number; offset_ms: number }
interface Breakpoint {
  id: number; group: string; location: string; file?: string; line?: number; owner: string;
  condition?: string; capture?: boolean; snapshot?: boolean; record?: number; log?: string; mine?: boolean; trace?: string; disabled?: boolean;
  armed: number; pending?: boolean; hits: number; skipped?: number; undecided?: number; faults?: { reason: string; passes: number }[];
  hit_condition?: string; unarmed?: { process: string; reason: string }[]; unreached?: string[]; warning?: string;
}
interface Variable {
  name: string; type: string; value: string; unavailable?: boolean; inferred?: boolean; expr?: string;
  len?: number; indexed?: boolean; nested?: boolean; children?: Variable[];
}
interface Frame {
  gap?: "crashed" | "returned" | "unreachable" | "untraced" | "unserved" | "unknown" | "not-read" | "too-late" | "not-kept" | "foreign" | "outside";
  address?: string; awaits?: { kind: string; address?: string; query?: string };
  process: string; group: string; host: string; function: string; file: string; line: number;
  name?: string; source_sum?: string; library?: boolean; hop: number; tie?: string; unproven?: boolean; forwarded?: boolean;
}
interface Call { frames: Frame[] | null; title: number; on_path?: boolean; tie?: string; calls?: Call[] }
interface Stack { hit?: Hit; frames: Frame[]; live: boolean; running?: boolean; snapshot?: boolean; lacks?: string[]; processes?: string[] }
interface Scope { hit: string; process?: string; goroutine?: number; frame?: number }
interface GoroutineStack { state: string; frames: Frame[] | null; count: number; members: { process: string; ids: number[] }[] }
interface Cursor { index: number; hit: string }
interface HitFilter { breakpoint?: number; owner?: string; group?: string; process?: string; trace?: string; kind?: string; before?: number }
interface HitList { hits: Hit[] | null; next: Cursor; indexes?: number[]; older?: number; restarted?: boolean; incomplete?: string; notes?: string[] }
interface BreakpointSpec {
  group: string; location: string; condition?: string; times?: number; snapshot?: boolean; capture?: boolean; record?: number; log?: string; mine?: boolean;
}

// Each method's request and reply.
interface Methods {
  whoami: [object, User];
  status: [object, Status];
  watch: [{ after: number }, FleetState];
  timeline: [object, { hosts: HostStop[] | null }];
  breakpoints: [object, { breakpoints: Breakpoint[] }];
  lead: [null, { addresses: string[] | null }];
  break: [BreakpointSpec, Breakpoint];
  clear: [{ id: number }, object];
  hits: [HitFilter & { back: true; after?: Cursor; latest: number; undecided: boolean }, HitList];
  stack: [Scope, Stack];
  steps: [{ hit: string }, { steps: Hit[] }];
  tree: [Scope, Call];
  locals: [Scope, { variables: Variable[] | null }];
  eval: [Scope & { expr: string; start?: number }, Variable];
  goroutines: [Scope, { stacks: GoroutineStack[] | null; errors?: string[] }];
  symbols: [Partial<Scope> & { kind: "vars" | "sources"; own: boolean; filter?: string }, { names: string[]; more?: number }];
  source: [{ hit?: string; process: string; file: string; sum?: string }, { text: string; notice?: string; unchecked?: string }];
}
