package formula

// Implies reports whether g holds in every event in which f does. It recognises formulas of one
// parser that differ only in their thresholds, and says no to anything that it cannot prove.
func (f *Formula) Implies(g *Formula) bool {
	if f == g || f.op != g.op {
		return f == g
	}
	switch f.op {
	case "and", "or":
		return f.args[0].Implies(g.args[0]) && f.args[1].Implies(g.args[1])
	case ">", ">=":
		return f.args[0].atMost(g.args[0]) && g.args[1].atMost(f.args[1])
	case "<", "<=":
		return g.args[0].atMost(f.args[0]) && f.args[1].atMost(g.args[1])
	}
	return false
}

// atMost reports whether the number f is g, or else that neither is ever NaN and f is never the greater.
func (f *Formula) atMost(g *Formula) bool {
	if f == g {
		return true
	}
	if f.op == "count" && g.op == "count" {
		return f.args[0].within(g.args[0])
	}
	x, fixed := f.fixedValue()
	y, alsoFixed := g.fixedValue()
	return fixed && alsoFixed && x <= y
}

// within reports whether every member of the list f is in g.
func (f *Formula) within(g *Formula) bool {
	return f == g || f.op == "filter" && g.op == "filter" && f.args[0].within(g.args[0]) && f.args[1].Implies(g.args[1])
}

// fixedValue works out a number that is made of constants alone.
func (f *Formula) fixedValue() (value float64, fixed bool) {
	if f.op == constant || f.free || len(f.algorithms) > 0 {
		return f.value, f.op == constant
	}
	s, _ := signatureOf(f.op)
	if s.of == nil {
		return 0, false
	}
	x, fixed := f.args[0].fixedValue()
	y, alsoFixed := f.args[len(f.args)-1].fixedValue()
	return s.of(x, y), fixed && alsoFixed
}

// SafeCandidates is a number of candidates, of all its algorithms together, with which f cannot run out of steps.
func (f *Formula) SafeCandidates() int {
	candidates := 1 << 12
	for candidates > 0 && f.mostSteps(float64(candidates)) > MaxSteps {
		candidates /= 2
	}
	return candidates
}

// mostSteps bounds the steps that a Program spends on f, if no algorithm has more than so many candidates.
func (f *Formula) mostSteps(candidates float64) (steps float64) {
	for i, arg := range f.args {
		if own := arg.mostSteps(candidates); f.binds(i) {
			steps += float64(f.args[0].mostMembers(candidates) * (own + float64(arg.terms)))
		} else {
			steps += own
		}
	}
	if f.op == "pairs" || f.op == "cone" {
		steps += float64(max(pairSteps, distanceSteps) * f.mostMembers(candidates))
	}
	return steps
}

func (f *Formula) mostMembers(candidates float64) float64 {
	switch f.op {
	case algorithm:
		return candidates
	case "pairs":
		return f.args[0].mostMembers(candidates) * f.args[1].mostMembers(candidates)
	}
	return f.args[0].mostMembers(candidates)
}
