//go:build !purego

package ifma

// point holds eight curve points in extended coordinates: the affine point is (x/z, y/z), and t = xy/z.
type point struct {
	x, y, z, t element
	// The padding completes the last 8 by 8 block that gatherPoint and scatterPoint transpose.
	_ [4][laneCount]uint64
}

// lanePoint is one lane of a point: the limbs of x, y, z and t, then padding.
type lanePoint [24]uint64

var identity = lanePoint{limbCount: 1, 2 * limbCount: 1}

// addend holds eight points in the form that an addition needs of its second operand.
type addend struct {
	yPlusX, yMinusX, twiceDT element
}

// term holds eight points with z = 1. The negative of a point swaps yPlusX with yMinusX, and twiceDT with
// negativeTwiceDT.
type term struct {
	addend
	negativeTwiceDT element
}

// adder holds the temporaries of a point addition. They are not on the stack, which Go does not align to
// the 64 bytes of a vector.
type adder struct {
	operand                addend
	a, b, c, d, e, f, g, h element
}

func (a *addend) setCoordinates(x, y, t *element) {
	add(&a.yPlusX, y, x)
	subtract(&a.yMinusX, y, x)
	multiply(&a.twiceDT, t, &twiceD)
}

// setAllLanes sets every lane of p to source.
func (p *point) setAllLanes(source *lanePoint) {
	gatherPoint(p, &[laneCount]*lanePoint{source, source, source, source, source, source, source, source})
}

// addPoint adds other, which may be sum itself, to sum.
func (r *adder) addPoint(sum, other *point) {
	r.operand.setCoordinates(&other.x, &other.y, &other.t)
	multiply(&r.d, &sum.z, &other.z)
	r.addOperand(sum, &r.d)
}

// addTerm adds one lane of source to every lane of sum, or subtracts it where negativeMask has the lane's bit.
func (r *adder) addTerm(sum *point, source *term, lane int, negativeMask uint64) {
	broadcastLane(&r.operand.yPlusX, &source.yPlusX, &source.yMinusX, lane, negativeMask)
	broadcastLane(&r.operand.yMinusX, &source.yMinusX, &source.yPlusX, lane, negativeMask)
	broadcastLane(&r.operand.twiceDT, &source.twiceDT, &source.negativeTwiceDT, lane, negativeMask)
	r.addOperand(sum, &sum.z)
}

// addOperand adds r.operand to sum, given the product of their z coordinates. It is the unified addition of
// Hisil, Wong, Carter and Dawson for a = -1. Because d is not a square, the formula is complete: it also holds
// for equal points, the identity and points of small order.
func (r *adder) addOperand(sum *point, zProduct *element) {
	subtract(&r.a, &sum.y, &sum.x)
	add(&r.b, &sum.y, &sum.x)
	multiply(&r.c, &sum.t, &r.operand.twiceDT)
	multiply(&r.a, &r.a, &r.operand.yMinusX)
	multiply(&r.b, &r.b, &r.operand.yPlusX)
	add(&r.d, zProduct, zProduct)
	subtract(&r.f, &r.d, &r.c)
	add(&r.g, &r.d, &r.c)
	subtract(&r.e, &r.b, &r.a)
	add(&r.h, &r.b, &r.a)
	multiply(&sum.z, &r.f, &r.g)
	multiply(&sum.x, &r.e, &r.f)
	multiply(&sum.y, &r.g, &r.h)
	multiply(&sum.t, &r.e, &r.h)
}
