package formula

// Gate returns a cheap condition that must hold for f to hold, or nil if there is none. Lines that differ only in their
// later cuts get the same gate, so one check of it rejects an event for all of them.
func (f *Formula) Gate() *Formula {
	switch f.op {
	case "and":
		if gate := f.args[0].Gate(); gate != nil {
			return gate
		}
		return f.args[1].Gate()
	case "or":
		if left, right := f.args[0].Gate(), f.args[1].Gate(); left != nil && right != nil {
			return apply("or", Condition, left, right)
		}
	case ">", ">=":
		if count, least := f.args[0], f.args[1]; count.op == "count" && least.op == constant && (least.value > 0 || f.op == ">") {
			return apply(">=", Condition, length(count.args[0].wider()), number(1))
		}
	}
	return nil
}

// wider is a list that has a member whenever f does. It is the selection that f is made from, which is
// usually a definition, or else an algorithm's candidates with at most the first cut on them.
func (f *Formula) wider() *Formula {
	if f.op == algorithm {
		return f
	}
	if from := f.args[0]; from.op != algorithm || f.op != "filter" {
		for from.op != algorithm && (from.op != "filter" || from.args[0].op != algorithm) {
			from = from.args[0]
		}
		return from
	}
	cut := f.args[1]
	for cut.op == "and" {
		cut = cut.args[0]
	}
	if len(cut.args) != 2 || cut.args[0].op != column || cut.args[1].op != constant {
		return f.args[0]
	}
	return filter(f.args[0], cut)
}
