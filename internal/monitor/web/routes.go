package web

import (
	"context"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
)

//go:embed page
var files embed.FS

// spans are the lengths of history that the page offers.
var spans = map[string]time.Duration{"15m": 15 * time.Minute, "1h": time.Hour, "12h": model.MaxPast}

// room answers the page's requests.
type room struct {
	Config
	identify func(*http.Request) credentials.Identity
	status   *source[model.Status]
}

func newHandler(ctx context.Context, c Config, identify func(*http.Request) credentials.Identity) http.Handler {
	page, err := fs.Sub(files, "page")
	if err != nil {
		panic(err) // the folder is built in
	}
	r := &room{c, identify, newSource(ctx, time.Second, c.Control.Status)}
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(page))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprintln(w, "ok") })

	read := func(path string, handler http.Handler) { mux.Handle("GET "+path, r.forMembers(handler)) }
	read("/readyz", http.HandlerFunc(r.serveReady))
	lines := newSource(ctx, 2*time.Second, c.Control.Lines)
	read("/metrics", r.watchScrapers(metricsHandler(r.status, lines)))
	read("/site.json", http.HandlerFunc(r.serveSite))
	read("/view.json", shown(r.status, view.Of))
	read("/lines.json", shown(lines, view.LinesOf))
	read("/menus.json", shown(newSource(ctx, 2*time.Second, c.Control.Menus), view.MenusOf))
	read("/histograms.json", histogramsHandler(ctx, c.Control))
	for name, span := range spans {
		ask := func(ctx context.Context) (model.Past, error) { return c.Control.Past(ctx, span) }
		read("/past/"+name+".json", shown(newSource(ctx, 2*time.Second, ask), view.PastOf))
	}
	r.routeActions(mux)
	return guard(http.NewCrossOriginProtection().Handler(mux))
}

// guard takes plain HTTP only if it is addressed to loopback, which stops another
// site's page from reading this one by pointing its own name at 127.0.0.1.
func guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.TLS == nil && !site.IsLoopback((&url.URL{Host: r.Host}).Hostname()) {
			http.Error(w, "use a loopback address", http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(w, r)
	})
}

func (r *room) forMembers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if role := r.identify(request).Role; role == "" && request.TLS != nil && !r.Credentials.KnowsRevoked() {
			http.Error(w, "No control leader has answered since this node started, so it cannot tell who is revoked.", http.StatusServiceUnavailable)
			return
		} else if role == "" {
			http.Error(w, "This needs a certificate that is not revoked, or the whole address that `kestrel room` printed.", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, request)
	})
}

// watchScrapers registers a scraper's certificate, so that the site warns before it expires. Its expiry would silence
// all of that scraper's alerts.
func (r *room) watchScrapers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		r.Credentials.Watch(request.TLS)
		next.ServeHTTP(w, request)
	})
}

// shown serves the last answer with its age, which the page goes on counting by
// its own clock. No two machines' clocks are compared.
func shown[Answer, View any](s *source[Answer], describe func(Answer) View) http.Handler {
	return gzhttp.GzipHandler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		last := s.latest()
		if last.forbidden != nil {
			http.Error(w, "Control says that "+last.forbidden.Error()+".", http.StatusForbidden)
			return
		}
		reply := struct {
			View   *View   `json:"view"`
			AgeS   float64 `json:"age_s"`
			StaleS float64 `json:"stale_s"`
		}{StaleS: staleAfter.Seconds()}
		if !last.at.IsZero() {
			reply.View, reply.AgeS = new(describe(last.answer)), time.Since(last.at).Seconds()
		}
		writeJSON(w, reply)
	}))
}

func writeJSON(w http.ResponseWriter, reply any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(reply) // fails only if the browser has gone
}

// serveSite tells what needs no leader: who the caller is, and where else the page is served.
func (r *room) serveSite(w http.ResponseWriter, request *http.Request) {
	user := r.identify(request)
	pages := map[string]string{}
	for _, n := range r.Site.Of(site.Control) {
		pages[n.Name()] = URL(n)
	}
	writeJSON(w, map[string]any{"user": user.Name, "operator": user.CanOperate(), "synthetic": r.Site.Synthetic(), "pages": pages})
}

func (r *room) serveReady(w http.ResponseWriter, _ *http.Request) {
	if !r.status.latest().fresh() {
		http.Error(w, "no control leader answers", http.StatusServiceUnavailable)
		return
	}
	_, _ = fmt.Fprintln(w, "ok")
}
