package sample

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"valmont.example/kestrel/internal/selection/boundary"
	"valmont.example/kestrel/internal/selection/release"
)

// Text spells out a table exactly. Hashes cover this text and not the table's bits, because a NaN has different bits on
// different processors. Stored hashes depend on the text, so it can never change.
func Text(t boundary.Table) (text []byte) {
	if t.Status != boundary.Good {
		return []byte("failed\n")
	}
	for _, value := range t.Values {
		text = append(strconv.AppendFloat(text, value, 'x', -1, 64), ' ')
	}
	return append(text, '\n')
}

// Hash covers an algorithm's rows on some events, and the events on which it failed. It ignores the algorithm's count of
// its work, and its time.
func Hash(tables []boundary.Table) string {
	sum := xxh3.New()
	for _, t := range tables {
		_, _ = sum.Write(Text(t)) // a hash never fails
	}
	return fmt.Sprintf("%016x", sum.Sum64())
}

// Evidence grades an algorithm's tables.
func Evidence(tables []boundary.Table) release.Evidence {
	good := slices.DeleteFunc(slices.Clone(tables), func(t boundary.Table) bool { return t.Status != boundary.Good })
	hasNumber := func(t boundary.Table) bool {
		return slices.ContainsFunc(t.Values, func(x float64) bool { return x > 0 || x < 0 })
	}
	switch {
	case !slices.ContainsFunc(good, hasNumber):
		return release.NoRows
	case !slices.ContainsFunc(good, func(t boundary.Table) bool { return !bytes.Equal(Text(t), Text(good[0])) }):
		return release.SameRows
	}
	return release.VariedRows
}
