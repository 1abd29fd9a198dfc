package releasestore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/selection/sandbox"
)

// needsNoLeave reports whether a release may run on a kernel that cannot confine it, although nobody has allowed that.
// This is so only for the running program itself, whose code runs here with no confinement anyway.
func needsNoLeave(ctx context.Context, c *release.Copy) bool {
	_, err := sandbox.Command(ctx, sandbox.Access{}, "")
	return errors.Is(err, sandbox.ErrUnsupported) && isRunningProgram(ctx, c) // in this order, since the comparison is slow
}

// isRunningProgram reports whether a release consists of this very executable and its libraries. Any other library or
// environment variable could bring in other code.
func isRunningProgram(ctx context.Context, c *release.Copy) bool {
	own, err := release.SealProgram(ctx, fmt.Sprintf("/proc/%d/exe", os.Getpid()), c.Manifest.Program)
	code := slices.DeleteFunc(slices.Clone(c.Contents), func(f release.File) bool { return f.Path == release.ManifestPath || f.Path == release.SamplePath })
	return err == nil && len(c.Manifest.Environment) == 0 && slices.Equal(code, own.Contents)
}

// HasRunningProgram reports whether this very executable is one of a stored release's files. It fetches nothing, since
// the executable's pieces would be among the release's segments.
func HasRunningProgram(stored userapi.LocatedRelease) bool {
	executable, err := os.ReadFile("/proc/self/exe")
	for piece := range slices.Chunk(executable, maxPieceBytes) {
		id := referenceTo(piece).segment()
		if !slices.ContainsFunc(stored.Sources, func(s model.Source) bool { return s.Segment == id }) {
			return false
		}
	}
	return err == nil
}
