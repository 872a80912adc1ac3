package goruntime

import "strings"

// The start of a g. What lies further on differs between releases: see G.
const GStackLo, GStackHi, GStackGuard, GM, GSavedSP = 0, 8, 16, 48, 56

// In an m: the g of its system stack, that of its signal stack, and the bounds that this had if the thread came with a stack of its own.
const MSystemG, MSignalG, MOwnSignalStack = 0, 72, 80

// ArgumentRegisters are x86-64's, by their DWARF numbers, in the order in which Go passes the words of arguments.
var ArgumentRegisters = []int{0, 3, 2, 5, 4, 8, 9, 10, 11}

// Values of a g's status.
const (
	StatusIdle, StatusRunnable, StatusRunning, StatusSyscall, StatusWaiting = 0, 1, 2, 3, 4
	StatusDead, StatusPreempted, StatusLeaked, StatusDeadExtra              = 6, 9, 10, 11

	StatusCopyStack = 8
	StatusScanBit   = 0x1000
)

// The allocator's geometry, its arenas and its spans.
const (
	AddressBits, ArenaShift, PageShift = 47, 26, 13

	ArenaSpans = 0

	SpanStart, SpanPages, SpanSurvivors, SpanClass, SpanState, SpanObjectSize, SpanLimit = 24, 32, 64, 98, 99, 104, 112

	SpanInUse, SpanManual = 1, 2
)

// ArenaEntry returns where the heap's table of arenas has the one for an address.
func ArenaEntry(table, addr uint64) uint64 { return table + (addr+1<<AddressBits)>>ArenaShift*wordSize }

// SpanEntry returns where an arena has the span for an address.
func SpanEntry(arena, addr uint64) uint64 {
	return arena + ArenaSpans + addr%(1<<ArenaShift)>>PageShift*wordSize
}

// Type descriptors, and tables of methods.
const (
	TypePointerBytes, TypeHash, TypeFlags, TypeKind, TypeName, TypeSize = 8, 16, 20, 23, 40, 48

	ElemType, ArrayLength, MapGroupType = 48, 64, 64
	StructFields, StructFieldCount      = 56, 64
	FieldType, FieldOffset, FieldSize   = 8, 16, 24
	ItabType, ItabSize                  = 8, 32
	InterfaceMethodCount                = 64

	KindMask      = 1<<5 - 1
	DirectBit     = 1 << 5 // of the kind until Go 1.25, and of the flags since
	ExtraStarFlag = 1 << 1
)

// Maps, and their tables. What is in a group depends on the map's type.
const (
	MapUsed, MapSeed, MapDirectory, MapDirectoryLength = 0, 8, 16, 24
	MapDepth, MapShift, MapWriting, MapSize            = 32, 33, 34, 48

	TableUsed, TableGroups, TableGroupMask, TableSize = 0, 16, 24, 32

	GroupSlots = 8
	EmptySlot  = 0x80
)

// The table of functions: its header, and one function's record.
const (
	HeaderCount, HeaderNames, HeaderValues, HeaderFunctions = 8, 32, 56, 64
	HeaderUnits, HeaderFiles                                = 40, 48

	FuncFiles, FuncLines, FuncUnit, FuncFlags                               = 20, 24, 32, 41
	FuncName, FuncArgs, FuncFrameSizes, FuncTables, FuncDataCount, FuncSize = 4, 8, 16, 28, 43, 44

	InlinedName, InlinedCallSite, InlinedSize = 4, 8, 16
)

const wordSize = 8

// size stands for a record's size among its fields.
const size = ""

// records has what the constants say, by type and field. A type that has been renamed has both names.
var records = map[string]map[string]uint64{
	"runtime.g":         {"stack.lo": GStackLo, "stack.hi": GStackHi, "stackguard0": GStackGuard, "m": GM, "sched.sp": GSavedSP},
	"runtime.m":         {"g0": MSystemG, "gsignal": MSignalG, "goSigStack.stack.lo": MOwnSignalStack},
	"runtime.heapArena": {"spans": ArenaSpans},
	"runtime.mspan": {
		"startAddr": SpanStart, "npages": SpanPages, "allocBits": SpanSurvivors, "spanclass": SpanClass, "state": SpanState, "elemsize": SpanObjectSize, "limit": SpanLimit,
	},
	"runtime.pcHeader": {
		"nfunc": HeaderCount, "funcnameOffset": HeaderNames, "pctabOffset": HeaderValues, "pclnOffset": HeaderFunctions,
		"cuOffset": HeaderUnits, "filetabOffset": HeaderFiles,
	},
	"runtime._func": {
		"nameOff": FuncName, "args": FuncArgs, "pcsp": FuncFrameSizes, "npcdata": FuncTables, "nfuncdata": FuncDataCount, size: FuncSize,
		"pcfile": FuncFiles, "pcln": FuncLines, "cuOffset": FuncUnit, "flag": FuncFlags,
	},
	"runtime.inlinedCall": {"nameOff": InlinedName, "parentPc": InlinedCallSite, size: InlinedSize},

	"internal/abi.Type":          {"PtrBytes": TypePointerBytes, "Hash": TypeHash, "TFlag": TypeFlags, "Kind_": TypeKind, "Str": TypeName, size: TypeSize},
	"internal/abi.PtrType":       {"Elem": ElemType},
	"internal/abi.SliceType":     {"Elem": ElemType},
	"internal/abi.ArrayType":     {"Elem": ElemType, "Len": ArrayLength},
	"internal/abi.StructType":    {"Fields": StructFields, "Fields.len": StructFieldCount},
	"internal/abi.StructField":   {"Name": 0, "Typ": FieldType, "Offset": FieldOffset, size: FieldSize},
	"internal/abi.InterfaceType": {"Methods.len": InterfaceMethodCount},
	"internal/abi.ITab":          {"Type": ItabType, size: ItabSize},

	"internal/abi.MapType internal/abi.SwissMapType": {"Group": MapGroupType},
	"internal/runtime/maps.Map": {
		"used": MapUsed, "seed": MapSeed, "dirPtr": MapDirectory, "dirLen": MapDirectoryLength,
		"globalDepth": MapDepth, "globalShift": MapShift, "writing": MapWriting, size: MapSize,
	},
	"internal/runtime/maps.table": {"used": TableUsed, "groups.data": TableGroups, "groups.lengthMask": TableGroupMask, size: TableSize},
}

func (l *lookup) checkConstants() {
	for names, fields := range records {
		var record Type
		for name := range strings.FieldsSeq(names) {
			if record == nil {
				record = l.symbols.Type(name)
			}
		}
		if record == nil {
			l.fail("there is no %s", names)
			continue
		}
		for path, want := range fields {
			if path == size && record.Size() != want {
				l.fail("%s has %d bytes, and not %d", record.Name(), record.Size(), want)
			} else if path != size && l.offset(record, path) != want {
				l.fail("%s has %s at %d, and not at %d", record.Name(), path, l.offset(record, path), want)
			}
		}
	}
}
