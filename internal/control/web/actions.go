package web

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"valmont.example/kestrel/internal/proto/api"
)

const maxActionBytes = 4 << 10

// action is an operator's request. Each path reads the fields that it needs.
type action struct {
	Run    uint32 `json:"run"`
	Token  string `json:"token"`
	Boards bool   `json:"boards"`
	Menu   string `json:"menu"`
	Board  *int   `json:"board"`
	Alarm  string `json:"alarm"`
}

func (r *room) routeActions(mux *http.ServeMux) {
	mask := func(masked bool, done string) func(context.Context, action) (string, error) {
		return func(ctx context.Context, a action) (string, error) {
			if a.Board == nil {
				return "", api.ErrInvalid.With("name the board")
			}
			mask, err := r.Control.MaskBoards(ctx, api.MaskBoards{Boards: []int{*a.Board}, Masked: masked})
			return fmt.Sprintf(done, *a.Board, mask.Since()), err
		}
	}
	for path, do := range map[string]func(context.Context, action) (string, error){
		"start": func(ctx context.Context, a action) (string, error) {
			run, err := r.Control.StartRun(ctx, api.StartRun{Token: a.Token, Menu: a.Menu, External: a.Boards})
			return fmt.Sprintf("Run %d starts.", run.Number), err
		},
		// The page names the run that it shows, so that an old page cannot stop a newer one.
		"stop": func(ctx context.Context, a action) (string, error) {
			if a.Run == 0 {
				return "", api.ErrInvalid.With("name the run")
			}
			_, err := r.Control.StopRun(ctx, a.Run)
			return fmt.Sprintf("Run %d stops at the end of a block.", a.Run), err
		},
		"switch": func(ctx context.Context, a action) (string, error) {
			menu, err := r.Control.SwitchMenu(ctx, a.Menu)
			return fmt.Sprintf("Menu %s takes over at the next block.", menu.Name), err
		},
		"mask":   mask(true, "Board %d is masked %s."),
		"unmask": mask(false, "Board %d is back in the detector %s."),
		"acknowledge": func(ctx context.Context, a action) (string, error) {
			return a.Alarm + " is acknowledged.", r.Control.Acknowledge(ctx, a.Alarm)
		},
	} {
		mux.HandleFunc("POST /do/"+path, func(w http.ResponseWriter, request *http.Request) {
			done, err := r.act(w, request, do)
			if err != nil {
				refusal := api.ErrNotLeader
				errors.As(err, &refusal)
				http.Error(w, err.Error(), refusal.HTTPStatus())
				return
			}
			_, _ = fmt.Fprintln(w, done)
		})
	}
}

// act does it for an operator alone. A browser sends its certificate whichever
// page asks, but no other site's page can send JSON here without this server's leave.
func (r *room) act(w http.ResponseWriter, request *http.Request, do func(context.Context, action) (string, error)) (string, error) {
	user := r.identify(request)
	if !user.CanOperate() {
		return "", api.ErrForbidden.With("this needs an operator's credentials")
	}
	if request.Header.Get("Content-Type") != "application/json" {
		return "", api.ErrForbidden.With("the request must be application/json")
	}
	var a action
	body := json.NewDecoder(http.MaxBytesReader(w, request.Body, maxActionBytes))
	body.DisallowUnknownFields()
	if err := body.Decode(&a); err != nil {
		return "", api.ErrInvalid.With("the request is not valid: %v", err)
	}
	return do(api.OnBehalfOf(request.Context(), user.Name), a)
}
