package web

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

const maxActionBytes = 4 << 10

// action is an operator's request. Each path reads the fields that it needs.
type action struct {
	Run     ids.Run `json:"run"`
	Token   string  `json:"token"`
	Boards  bool    `json:"boards"`
	Menu    string  `json:"menu"`
	Partial bool    `json:"partial"`
	Board   string  `json:"board"` // numbers, ranges, parts and readouts
	Alarm   string  `json:"alarm"`
}

func (r *room) routeActions(mux *http.ServeMux) {
	mask := func(masked bool, done string) func(context.Context, action) (string, error) {
		return func(ctx context.Context, a action) (string, error) {
			boards, err := userapi.BoardsNamed(ctx, r.Control.Status, a.Board)
			if err != nil {
				return "", err
			}
			mask, err := r.Control.MaskBoards(ctx, userapi.MaskBoards{Boards: boards, Masked: masked})
			return fmt.Sprintf(done, view.Boards(boards), mask.Since()), err
		}
	}
	for path, do := range map[string]func(context.Context, action) (string, error){
		"start": func(ctx context.Context, a action) (string, error) {
			run, err := r.Control.StartRun(ctx, userapi.StartRun{Token: a.Token, Menu: a.Menu, External: a.Boards, Partial: a.Partial})
			return fmt.Sprintf("Run %d starts.", run.Number), err
		},
		// The page names the run that it shows, so that an old page cannot end a newer one.
		"next": func(ctx context.Context, a action) (string, error) {
			if s, err := r.Control.Status(ctx); err != nil {
				return "", err
			} else if s.Run != nil && s.Run.Number != a.Run {
				return "", rpc.ErrConflict.With("Nothing was done: the newest run is %d, and not %d.", s.Run.Number, a.Run)
			}
			// Operators who press at once all pass that check. They send the same token, so control begins only one run.
			run, err := r.Control.StartRun(ctx, userapi.StartRun{Token: fmt.Sprint("control-room-after-run-", a.Run), Next: true})
			return fmt.Sprintf("Run %d follows on at the next block.", run.Number), err
		},
		"stop": func(ctx context.Context, a action) (string, error) {
			if a.Run == 0 {
				return "", rpc.ErrInvalid.With("name the run")
			}
			if _, err := r.Control.StopRun(ctx, a.Run); err != nil {
				return "", err
			}
			if s, err := r.Control.Status(ctx); err == nil && s.Run != nil && s.Run.Number > a.Run && !s.Run.Stop && !s.Run.Ended {
				return "", rpc.ErrConflict.With("The beam goes on: run %d has followed run %d. Press Stop again to end it.", s.Run.Number, a.Run)
			}
			return fmt.Sprintf("Run %d stops at the end of a block.", a.Run), nil
		},
		"switch": func(ctx context.Context, a action) (string, error) {
			before, err := r.Control.Menus(ctx)
			if err != nil {
				return "", err
			}
			menu, err := r.Control.SwitchMenu(ctx, a.Menu)
			// For the menu in force, control finds something to do only if nobody had chosen it.
			if slices.ContainsFunc(before, func(m model.Menu) bool { return m.InForce && m.Version == menu.Version }) {
				return fmt.Sprintf("Nothing changes: menu %s was in force already, by default. It now counts as chosen.", menu.Name), err
			}
			return fmt.Sprintf("Menu %s takes over at the next block.", menu.Name), err
		},
		"mask":   mask(true, "Masked: %s, %s."),
		"unmask": mask(false, "Back in the detector: %s, %s."),
		"acknowledge": func(ctx context.Context, a action) (string, error) {
			return a.Alarm + " is acknowledged.", r.Control.Acknowledge(ctx, a.Alarm)
		},
	} {
		mux.HandleFunc("POST /do/"+path, func(w http.ResponseWriter, request *http.Request) {
			done, err := r.act(w, request, do)
			if err != nil {
				refusal := rpc.ErrNotLeader
				errors.As(err, &refusal)
				http.Error(w, err.Error(), refusal.HTTPStatus())
				return
			}
			_, _ = fmt.Fprintln(w, done)
		})
	}
}

// act runs an action if the caller is an operator. It also demands a JSON body. A browser sends its certificate
// whichever page makes the request, but it lets another site's page send JSON only if this server allows that, which it
// never does.
func (r *room) act(w http.ResponseWriter, request *http.Request, do func(context.Context, action) (string, error)) (string, error) {
	user := r.identify(request)
	if !user.CanOperate() {
		return "", rpc.ErrForbidden.With("this needs an operator's credentials")
	}
	if request.Header.Get("Content-Type") != "application/json" {
		return "", rpc.ErrForbidden.With("the request must be application/json")
	}
	var a action
	body := json.NewDecoder(http.MaxBytesReader(w, request.Body, maxActionBytes))
	body.DisallowUnknownFields()
	if err := body.Decode(&a); err != nil {
		return "", rpc.ErrInvalid.With("the request is not valid: %v", err)
	}
	ctx, effect := rpc.WatchEffect(rpc.OnBehalfOf(request.Context(), user.Name))
	done, err := do(ctx, a)
	if err == nil && effect.NothingToDo() {
		done = "Nothing to do: it was so already."
	}
	return done, effect.Explain(err)
}
