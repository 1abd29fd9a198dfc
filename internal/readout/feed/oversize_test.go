package feed

import (
	"slices"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

func TestAMaskedBoardMakesNoEventOfItsFeederTooLarge(t *testing.T) {
	const large = 9 << 20
	noise := slices.Concat(le.AppendUint32(board.AppendStub(nil, 4)[:4], large), make([]byte, large-event.HeadBytes))
	stubbed := func(kept, leftOut uint16) []byte {
		return slices.Concat(board.AppendStub(fragmentOf(1, kept), leftOut), make([]byte, large))
	}
	for name, c := range map[string]struct {
		record []byte
		dead   ids.Set
	}{
		"whole fragments":             {record: slices.Concat(noise, fragmentOf(1, 5))},
		"a stub of the masked board":  {record: stubbed(5, 4)},
		"a stub of an unmasked board": {stubbed(4, 5), ids.Of(ids.One(1))},
	} {
		for _, way := range []string{"ring", "TCP"} {
			t.Run(name+" by "+way, func(t *testing.T) {
				withPiped(t, func(p *piped) {
					p.server.MasksOf = func(ids.Fill) []model.MaskChange { return []model.MaskChange{{FromID: 1, Boards: parcel.SetOf(4)}} }
					message := p.sized(1, len(c.record))
					copy(message[board.PacketBytes(1, 0):], c.record)
					packets := [][]byte{p.packet(0, 1, 4, 5), message, p.packet(2, 3, 4, 5)}
					if way == "TCP" {
						p.connect(hello2(0, 0, 0, 1), mark2(3, 0, 0), slices.Concat(packets...), mark2(3, 5, 3))
					} else {
						d := p.drive(4, 2, 3*large)
						d.mark(0, 0)
						for _, packet := range packets {
							d.write(packet)
						}
						d.mark(5, 3)
					}
					p.wantHead(3)
					if p.wantGivenUp(c.dead); c.dead == nil {
						p.want(0, 3, "45,5,45", 0)
					}
				})
			})
		}
	}
}

func TestAMaskedBoardMakesNoEventTooLargeInVersion1(t *testing.T) {
	noise := func(bytes int) []byte {
		return slices.Concat(le.AppendUint32(board.AppendStub(nil, 4)[:4], uint32(bytes)), make([]byte, bytes-event.HeadBytes))
	}
	for _, messages := range [][]byte{
		board.Encode(board.KindFragment, uint64(0), noise(9<<20), fragmentOf(0, 5)),
		append(board.Encode(board.KindFragment, uint64(0), noise(event.MaxEventBytes)), fragment(0, 5)...),
	} {
		withPiped(t, func(p *piped) {
			p.server.MasksOf = func(ids.Fill) []model.MaskChange { return []model.MaskChange{{Boards: parcel.SetOf(4)}} }
			p.connect(hello, markAt(0, 0), messages, markAt(5, 1))
			p.wantHead(1)
			p.want(0, 1, "5", 0)
		})
	}
}
