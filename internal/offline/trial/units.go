package trial

import (
	"math"
	"strconv"

	"github.com/dustin/go-humanize"
)

// unit turns a figure for each input event into one for people.
type unit struct {
	factor float64
	symbol string
}

func (u unit) text(value float64) string { return significant(value*u.factor) + u.symbol }

func (r Report) eventsUnit() unit {
	if r.Rate > 0 {
		return unit{r.Rate, "/s"}
	}
	return unit{100, "%"}
}

// bytesUnit chooses a unit that suits an output's size.
func (r Report) bytesUnit(o Output) unit {
	u := unit{1, "B"}
	if r.Rate > 0 {
		u = unit{r.Rate, "B/s"}
	}
	size := max(1, math.Abs(o.Bytes)*u.factor, o.BytesError*u.factor)
	scaled, prefix := humanize.ComputeSI(size)
	return unit{u.factor * scaled / size, " " + prefix + u.symbol}
}

func (r Report) bytesHeading() string {
	if r.Rate > 0 {
		return "RAW BYTES"
	}
	return "RAW BYTES PER INPUT EVENT"
}

func (r Report) amount(share float64) string { return r.eventsUnit().text(share) }

func (r Report) estimate(share, standardError float64) string {
	return estimateText(share, standardError, r.eventsUnit())
}

// estimateText gives a value with its error, or an upper limit if no event of the sample has added to it.
func estimateText(value, standardError float64, u unit) string {
	// If a count is expected to be three, it comes out as zero in 5% of samples.
	const limitInEvents = 3
	if value == 0 && standardError > 0 {
		return "< " + u.text(limitInEvents*standardError)
	}
	return withError(value, standardError, u)
}

func changeText(value, standardError float64, u unit) string {
	if value < 0 {
		return "-" + withError(-value, standardError, u)
	}
	return "+" + withError(value, standardError, u)
}

// withError writes two digits of the error, and the value to the same decimal place.
func withError(value, standardError float64, u unit) string {
	if standardError == 0 {
		return u.text(value)
	}
	decimals := max(0, 1-int(math.Floor(math.Log10(standardError*u.factor))))
	return strconv.FormatFloat(value*u.factor, 'f', decimals, 64) + " ± " + strconv.FormatFloat(standardError*u.factor, 'f', decimals, 64) + u.symbol
}

func percent(share float64) string { return significant(100*share) + "%" }

// significant writes three digits or the whole part, whichever is more.
func significant(f float64) string {
	if f >= 999.5 {
		return strconv.FormatFloat(f, 'f', 0, 64)
	}
	return strconv.FormatFloat(f, 'g', 3, 64)
}
