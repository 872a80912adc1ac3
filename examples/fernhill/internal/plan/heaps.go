package plan

// The live heaps of a real-sized fleet's API and pricing members, in MB.
const (
	usualHeap = 100
	largeHeap = 500
	hugeHeap  = 2000
)

// heapOf returns the heap of the nth of a fleet's API and pricing members. One in 120 is huge, which is five in the full fleet,
// and a tenth are large. A fleet of under 120 has one huge member too. The rest lie around the usual size.
func heapOf(n, members int) int {
	const hugeEvery, largeEvery = 120, 10
	switch {
	case n%hugeEvery == min(members-1, hugeEvery/2):
		return hugeHeap
	case n%largeEvery == largeEvery/2:
		return largeHeap
	}
	return usualHeap * []int{50, 75, 100, 100, 100, 125, 150}[n%7] / 100
}
