package uncached

import (
	"bytes"
	"runtime"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/util/hugepage"
)

func copyAll(dst, src []byte) {
	c := Begin(dst, src)
	c.Finish()
}

func TestCopyWritesItsBytesAndNoOthersAtAnyAlignment(t *testing.T) {
	src := make([]byte, 300)
	for i := range src {
		src[i] = byte(i%255 + 1)
	}
	for at := range 65 {
		for n := range len(src) {
			got, want := make([]byte, 500), make([]byte, 500)
			copyAll(got[at:], src[1:1+n])
			if copy(want[at:], src[1:1+n]); !bytes.Equal(got, want) {
				t.Fatalf("%d bytes at %d: %x", n, at, got)
			}
		}
	}
}

// BenchmarkMemory shows what all cores together can move to and from memory.
func BenchmarkMemory(b *testing.B) {
	const each, step = 64 << 20, 128 << 10
	m, err := hugepage.Map(-1, each*runtime.GOMAXPROCS(0), unix.PROT_READ|unix.PROT_WRITE)
	if err != nil {
		b.Fatal(err)
	}
	m.Populate(0, len(m.Bytes))
	defer func() { _ = m.Close() }()
	run := func(name string, move func(cold, otherCold, warm []byte)) {
		b.Run(name, func(b *testing.B) {
			var threads atomic.Int64
			b.SetBytes(step)
			b.RunParallel(func(pb *testing.PB) {
				own, warm := m.Bytes[(threads.Add(1)-1)*each:][:each], make([]byte, step)
				for at := 0; pb.Next(); at = (at + step) % (each / 2) {
					move(own[at:][:step], own[each/2+at:][:step], warm)
				}
			})
		})
	}
	run("read", func(cold, _, _ []byte) { bytes.IndexByte(cold, 1) })
	run("write", func(cold, _, warm []byte) { copy(cold, warm) })
	run("write-uncached", func(cold, _, warm []byte) { copyAll(cold, warm) })
	run("copy", func(cold, other, _ []byte) { copy(cold, other) })
	run("copy-uncached", func(cold, other, _ []byte) { copyAll(cold, other) })
}
