//go:build !purego

package ifma

// encodedPoints holds one compressed point per lane: y, with the parity of x in bit 255.
type encodedPoints [laneCount]*[32]byte

// decompressor holds the temporaries for two vectors of points, whose squarings overlap in the processor.
type decompressor struct {
	y, u, v, base, power, saved, saved10 [2]element
	x, check, difference, sum, other     element
}

// decompressPair solves v * x^2 = u, where u = y^2 - 1 and v = d * y^2 + 1, for each of 16 points. It returns
// false if any has no solution. v is never zero, because -1/d is not a square.
func (d *decompressor) decompressPair(results [2]*term, encoded *[2]encodedPoints) bool {
	for half := range results {
		for lane, compressed := range encoded[half] {
			d.y[half].decodeLane(lane, compressed)
		}
		multiply(&d.u[half], &d.y[half], &d.y[half])
		multiply(&d.v[half], &d.u[half], &curveD)
		subtract(&d.u[half], &d.u[half], &one)
		add(&d.v[half], &d.v[half], &one)
	}
	multiplyPair(&d.base, &d.u, &d.v)
	d.computePower()
	for half, result := range results {
		if !d.selectRoot(half, &encoded[half]) {
			return false
		}
		multiply(&d.other, &d.x, &d.y[half])
		result.setCoordinates(&d.x, &d.y[half], &d.other)
		subtract(&result.negativeTwiceDT, &zero, &result.twiceDT)
	}
	return true
}

// selectRoot sets d.x. If u/v is a square, the candidate u * (uv)^((p-5)/8) is a root of either u/v or -u/v.
// As ZIP-215 requires, x = 0 is accepted with either parity bit.
func (d *decompressor) selectRoot(half int, encoded *encodedPoints) bool {
	multiply(&d.x, &d.u[half], &d.power[half])
	multiply(&d.check, &d.x, &d.x)
	multiply(&d.other, &d.x, &sqrtMinus1)
	multiply(&d.check, &d.check, &d.v[half])
	subtract(&d.difference, &d.check, &d.u[half])
	add(&d.sum, &d.check, &d.u[half])
	for lane := range laneCount {
		switch {
		case d.difference.isZero(lane):
		case d.sum.isZero(lane):
			d.x.copyLane(lane, &d.other)
		default:
			return false
		}
	}
	subtract(&d.other, &zero, &d.x)
	for lane, compressed := range encoded {
		if d.x.reduceLane(lane)[0]&1 != uint64(compressed[31]>>7) {
			d.x.copyLane(lane, &d.other)
		}
	}
	return true
}

// computePower sets d.power to d.base^((p-5)/8). That exponent is 4 * (2^250 - 1) + 1. Each comment gives the
// n for which the result is d.base^(2^n - 1).
func (d *decompressor) computePower() {
	squareAndMultiply(&d.saved, &d.base, 1, &d.base)        // 2
	squareAndMultiply(&d.power, &d.saved, 2, &d.saved)      // 4
	squareAndMultiply(&d.saved, &d.power, 1, &d.base)       // 5
	squareAndMultiply(&d.saved10, &d.saved, 5, &d.saved)    // 10
	squareAndMultiply(&d.saved, &d.saved10, 10, &d.saved10) // 20
	squareAndMultiply(&d.power, &d.saved, 20, &d.saved)     // 40
	squareAndMultiply(&d.saved, &d.power, 10, &d.saved10)   // 50
	squareAndMultiply(&d.power, &d.saved, 50, &d.saved)     // 100
	for range 3 {
		squareAndMultiply(&d.power, &d.power, 50, &d.saved) // 150, 200, 250
	}
	squareAndMultiply(&d.power, &d.power, 2, &d.base)
}

// squareAndMultiply sets result, which must not be factor, to value^(2^squaringCount) * factor.
func squareAndMultiply(result, value *[2]element, squaringCount int, factor *[2]element) {
	squarePair(result, value, squaringCount)
	multiplyPair(result, result, factor)
}

func multiplyPair(result, left, right *[2]element) {
	multiply(&result[0], &left[0], &right[0])
	multiply(&result[1], &left[1], &right[1])
}
