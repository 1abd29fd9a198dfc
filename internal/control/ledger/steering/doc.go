// Package steering carries out the commands that shape a run: its start and stop, its menus, masks, payloads and flags, and
// the end of its fill.
package steering
