// Package editdistance recognizes mistyped names.
package editdistance

import "slices"

// IsOneEditApart reports whether at most one insertion, deletion, substitution or transposition makes left right.
func IsOneEditApart(left, right []rune) bool {
	for len(left) > 0 && len(right) > 0 && left[0] == right[0] {
		left = left[1:]
		right = right[1:]
	}
	for len(left) > 0 && len(right) > 0 && left[len(left)-1] == right[len(right)-1] {
		left = left[:len(left)-1]
		right = right[:len(right)-1]
	}
	return max(len(left), len(right)) <= 1 || (len(left) == 2 && slices.Equal(right, []rune{left[1], left[0]}))
}
