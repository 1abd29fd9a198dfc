package link

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestASpanOfAFileIsSentWholeOrNotTakenAtAll(t *testing.T) {
	content, path := make([]byte, 2*pipeBytes), filepath.Join(t.TempDir(), "file")
	_, _ = rand.Read(content)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()

	// The spans after these would show what they had left in a pipe.
	if ReadSpan(file, int64(len(content)-5000), 5001) != nil || ReadSpan(file, 1, pipeBytes) != nil {
		t.Error("a span was taken past the file's end, or larger than a pipe")
	}
	ReadSpan(file, 7, 100).Close()

	for _, size := range []int{0, 100, 5000} {
		near, far := socketPair(t)
		if err := near.SetWriteBuffer(1); err != nil { // so that it has to wait
			t.Fatal(err)
		}
		const spans = 30
		go func() {
			defer func() { _ = near.Close() }()
			for range spans {
				span := ReadSpan(file, 4099, size)
				if err := near.WriteSpan([]byte("head"), span, time.Minute); err != nil {
					t.Error(err)
				}
				span.Close()
			}
		}()
		want := bytes.Repeat(append([]byte("head"), content[4099:][:size]...), spans)
		if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%d of %d bytes came, or not the same ones: %v", len(got), len(want), err)
		}
	}
}
