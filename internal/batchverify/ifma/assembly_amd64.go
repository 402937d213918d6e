//go:build !purego

package ifma

// The functions of assembly_amd64.s. Each reads all of its operands before it writes, so result may alias them.

//go:noescape
func add(result, left, right *element)

//go:noescape
func subtract(result, left, right *element)

//go:noescape
func multiply(result, left, right *element)

// squarePair squares both elements of value count times. count must be positive.
//
//go:noescape
func squarePair(result, value *[2]element, count int)

// broadcastLane sets lane i of result to the given lane of ifSet if bit i of mask is set, and otherwise to
// that of ifClear.
//
//go:noescape
func broadcastLane(result, ifClear, ifSet *element, lane int, mask uint64)

// gatherPoint sets lane i of vector to *lanes[i].
//
//go:noescape
func gatherPoint(vector *point, lanes *[laneCount]*lanePoint)

// scatterPoint sets *lanes[i] to lane i of vector.
//
//go:noescape
func scatterPoint(vector *point, lanes *[laneCount]*lanePoint)
