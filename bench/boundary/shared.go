package main

import (
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/emulator/collision"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
)

const boards, mostEvents, mostBatch, mostAlgorithms = 480, 8192, 1024, 16

// layout is the memory that both processes map.
type layout struct {
	// A round asks for tables of the events from first on. fresh means that it is the batch's first round.
	first, count, requestCount int
	fresh                      bool
	requests                   [mostBatch * mostAlgorithms]request
	tables                     [mostBatch][mostAlgorithms]tableRef
	values                     [8 << 20]float64
	offsets                    [mostEvents][boards]uint32
	data                       [1200 << 20]byte
}

type request struct{ event, algorithm uint16 }

type tableRef struct {
	done     bool
	from, to uint32
}

type shared struct {
	*layout
	file *os.File
}

func newShared() shared {
	file := os.NewFile(uintptr(must(unix.MemfdCreate("boundary", 0))), "shared")
	must(0, file.Truncate(int64(unsafe.Sizeof(layout{}))))
	return mapShared(file)
}

func mapShared(file *os.File) shared {
	memory := must(unix.Mmap(int(file.Fd()), 0, int(unsafe.Sizeof(layout{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	return shared{(*layout)(unsafe.Pointer(&memory[0])), file}
}

func (s shared) event(id int) event.Event {
	return event.Event{Fill: 1, ID: uint64(id), Data: s.data[:], Offsets: s.offsets[id%mostEvents][:]}
}

// layOut writes events as a builder does, in slices with a piece from each of 8 readouts. With parked set, it takes
// only events that pass stage one.
func (s shared) layOut(library *collision.Library, parked bool) (events []event.Event) {
	ev, passes := menu.NewEvaluator(readMenu(), boards), make([]bool, library.Len())
	for i := range passes {
		var data []byte
		for board := range boards {
			data = event.AppendFragment(data, uint16(board), 1, 1, 0, library.Payload(i, board))
		}
		e, _ := event.Parse(data, 1, 1, boards)
		passes[i] = ev.StageOne(&e, parcel.Setting{}).Reason == parcel.Parked
	}
	var picks []int
	for id := uint64(0); len(picks) < mostEvents && (!parked || len(picks) < 2048); id++ {
		if pick := library.Pick(id); !parked || passes[pick] {
			events, picks = append(events, s.event(len(picks))), append(picks, pick)
		}
	}
	data := s.data[:0]
	for slice := range slices.Chunk(events, 128) {
		for readout := range 8 {
			for _, e := range slice {
				for board := readout * boards / 8; board < (readout+1)*boards/8; board++ {
					e.Offsets[board] = uint32(len(data))
					data = event.AppendFragment(data, uint16(board), e.Fill, e.ID, 0, library.Payload(picks[e.ID], board))
				}
			}
		}
	}
	return events
}
