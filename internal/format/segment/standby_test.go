package segment

import "testing"

func TestExactlyOneOfThousandsOfStoresIsTheStandby(t *testing.T) {
	const stores = 2400
	for _, random := range []uint64{0, 0x0123456789abcdef, 1<<64 - 1} {
		for _, chosen := range []int{0, 7, 255, 256, 263, stores - 1} {
			id := ID{Kind: Buffer, Name: WithStandby(random, chosen)}
			for store := range stores {
				if id.Standby(store) != (store == chosen) {
					t.Fatalf("%x is for store %d, and store %d takes it otherwise", id.Name, chosen, store)
				}
			}
		}
	}
}
