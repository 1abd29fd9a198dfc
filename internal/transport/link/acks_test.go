package link

import (
	"io"
	"testing"
)

// A new link acknowledges every packet, as one that has been idle does.
func TestALongMessageIsAcknowledgedInFewPacketsAndWithoutWaiting(t *testing.T) {
	const links, packets, packetBytes = 20, 7, 4000
	acks := uint32(0)
	for range links {
		sender, receiver := socketPair(t)
		receiver.Acknowledge()
		before, _ := receiver.tcpInfo()
		for range packets {
			_, err := sender.Write(make([]byte, packetBytes))
			must(t, err)
		}
		_, err := io.ReadFull(receiver, make([]byte, packets*packetBytes))
		must(t, err)
		receiver.Acknowledge()
		after, _ := receiver.tcpInfo()
		acks += after.Segs_out - before.Segs_out

		_, err = sender.Write([]byte{1})
		must(t, err)
		_, err = receiver.Read(make([]byte, 1))
		must(t, err)
		receiver.Acknowledge()
		if last, _ := receiver.tcpInfo(); last.Segs_out == after.Segs_out {
			t.Fatal("the acknowledgement of a message's last packet was left to a timer")
		}
	}
	if most := uint32(links * (packets/2 + 2)); acks > most {
		t.Errorf("%d packets were acknowledged in %d, and at most %d should do", links*packets, acks, most)
	}
}
