package web

import (
	"context"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"k8s.io/utils/lru"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

const (
	// histogramsShown is how many the page draws at once.
	histogramsShown = 12
	// mostChoices is how many different choices of histograms have their answers cached.
	mostChoices = 32
)

// notInNames matches the characters that no histogram's name has, which include all those with a meaning in a pattern.
var notInNames = regexp.MustCompile(`[^\w.~-]`)

var letters = regexp.MustCompile(`[A-Za-z]`)

func inEitherCase(letter string) string {
	return "[" + strings.ToLower(letter) + strings.ToUpper(letter) + "]"
}

// histogramChoice is the state of the panel's controls.
type histogramChoice struct {
	run, reference ids.Run
	find           string
	recent         bool
}

// shownHistograms adds the words that the page cannot make.
type shownHistograms struct {
	model.RunHistograms
	Titles []string `json:"titles"`
}

// histogramsHandler serves the histograms that a screen has chosen. Screens with the same choice share their calls to the leader.
func histogramsHandler(ctx context.Context, control Control) http.Handler {
	handlers := lru.New(mostChoices)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		run := func(key string) ids.Run {
			number, _ := strconv.ParseUint(r.FormValue(key), 10, 32) // anything else means the default
			return ids.Run(number)
		}
		find := notInNames.ReplaceAllString(strings.TrimSpace(r.FormValue("find")), " ")
		choice := histogramChoice{run("run"), run("reference"), find[:min(len(find), 100)], r.FormValue("recent") != ""}
		handler, known := handlers.Get(choice)
		if !known {
			ask := func(ctx context.Context) (model.RunHistograms, error) { return control.Histograms(ctx, choice.query()) }
			handler = shown(newSource(ctx, 2*time.Second, ask), showHistograms)
			handlers.Add(choice, handler)
		}
		handler.(http.Handler).ServeHTTP(w, r)
	})
}

func (c histogramChoice) query() userapi.HistogramQuery {
	q := userapi.HistogramQuery{Run: c.run, Names: []string{"*" + letters.ReplaceAllStringFunc(c.find, inEitherCase) + "*"}, Limit: histogramsShown, Compare: true, Reference: c.reference}
	if c.recent {
		q.Recent = time.Minute
	}
	return q
}

func showHistograms(found model.RunHistograms) shownHistograms {
	s := shownHistograms{found, []string{}}
	for _, h := range found.Histograms {
		s.Titles = append(s.Titles, h.Spec.Title())
	}
	return s
}
