package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // instructions read best bare
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck
	"github.com/mmcloughlin/avo/reg"
)

// These repeat packages event, detector and reco, whose tests compare the kernels with the portable code.
const (
	headBytes, minFragmentBytes = 8, 32
	phiBits, phiShift           = 24, 40
	timeShift, gate             = 12, 12

	boardWork, windowWork = 140, 20

	// The fields of reco.unpacked and reco.window.
	boardStamp, boardFrom, boardCount, boardUnpaid, boardLeast, boardMost, boardShift = 0, 4, 8, 12, 16, 24, 5
	windowPhi, windowDPhi, windowZ, windowDZ, windowBytes                             = 0, 8, 16, 24, 32

	// A round of a loop takes all the hits of most boards, so that its branch is predictable.
	// Neither may exceed reco.slack.
	unpackRound, findRound = 32, 16
)

// instructionSet is the parts of the kernels that use vectors. Their rounds take the first
// of the left hits at from, store those that they keep at out, and advance out.
type instructionSet interface {
	name() string
	width() int
	// reach is how many bytes past a fragment it may read.
	reach() int

	beginUnpacking()
	beginBoard()
	unpack(from, left, out reg.GPVirtual)
	// testOrder clears the zero flag if a hit of this board was below the one before it.
	testOrder()

	beginFinding()
	// setPhi and setZ take the least value, and how far above it the greatest is. Phi is in a hit's top bits.
	// setZ may go to "return" if they are too large.
	setPhi(from, width reg.GPVirtual)
	setZ(from, width reg.GPVirtual)
	// find adds the number of hits inside the range of phi to compared.
	find(from, left, out, compared reg.GPVirtual)
}

func unpackKernel(set instructionSet) {
	TEXT("unpack"+set.name(), NOSPLIT, "func(hits []uint64, boards []byte, stamp uint32, data []byte, offsets []uint32) (kept int)")
	hitsBase, hitsLen, hitsCap := slice("hits")
	boardsBase, boardsLen, _ := slice("boards")
	dataBase, dataLen, _ := slice("data")
	offsetsBase, _, _ := slice("offsets")
	board, offset, boardsLeft := load(boardsBase), load(offsetsBase), load(boardsLen)
	out, kept := load(hitsBase), load(hitsLen)
	LEAQ(word(out, kept), out)
	set.beginUnpacking()
	JMP(label("next"))

	Label("board")
	stamp := load32(at(board, boardStamp))
	ANDL(I8(-2), stamp.As32())
	CMPL(stamp.As32(), argument("stamp"))
	JE(label("skip"))

	Comment("The fragment must lie inside data, and its hits must have room.")
	from, room := load32(at(offset, 0)), load(dataLen)
	SUBQ(from, room)
	SUBQ(U32(set.reach()), room)
	CMPQ(room, U8(minFragmentBytes))
	JL(label("skip"))
	ADDQ(dataBase, from)
	left := load32(at(from, 4))
	CMPQ(left, room)
	JG(label("skip"))
	SUBQ(U8(minFragmentBytes), left)
	JL(label("skip"))
	unpaid := load(left)
	SHRQ(U8(3), left)
	LEAQ(Mem{Base: kept, Index: left, Scale: 1, Disp: unpackRound}, room)
	CMPQ(room, hitsCap)
	JG(label("skip"))
	SHRQ(U8(2), unpaid)
	ADDQ(U32(boardWork), unpaid)
	MOVL(unpaid.As32(), at(board, boardUnpaid))
	MOVL(kept.As32(), at(board, boardFrom))

	Comment("The stamp is odd if the board is regular. With no hits, both ends are the least.")
	first, last := load(at(board, boardLeast)), load(at(board, boardLeast))
	TESTQ(left, left)
	CMOVQNE(at(from, headBytes), first)
	CMOVQNE(word(from, left), last)
	MOVL(argument("stamp"), stamp.As32())
	CMPQ(at(board, boardMost), last)
	SBBL(I8(-1), stamp.As32())
	CMPQ(first, at(board, boardLeast))
	CMOVLCS(argument("stamp"), stamp.As32())
	ADDQ(U8(headBytes), from)
	set.beginBoard()
	Label("round")
	set.unpack(from, left, out)
	ADDQ(U32(8*unpackRound), from)
	SUBQ(U8(unpackRound), left)
	JG(label("round"))
	set.testOrder()
	CMOVLNE(argument("stamp"), stamp.As32())
	MOVL(stamp.As32(), at(board, boardStamp))
	MOVQ(out, kept)
	SUBQ(hitsBase, kept)
	SHRQ(U8(3), kept)
	count := load(kept)
	SUBL(at(board, boardFrom), count.As32())
	MOVL(count.As32(), at(board, boardCount))

	Label("skip")
	ADDQ(U8(1<<boardShift), board)
	ADDQ(U8(4), offset)
	Label("next")
	DECQ(boardsLeft)
	JGE(label("board"))
	Store(kept, Return("kept"))
	VZEROUPPER()
	RET()
}

func findKernel(set instructionSet) {
	TEXT("find"+set.name(), NOSPLIT, "func(found []uint64, ends []int, windows []byte, boards []byte, stamp uint32, hits []uint64) (done, work int)")
	foundBase, foundLen, foundCap := slice("found")
	endsBase, _, _ := slice("ends")
	windowsBase, windowsLen, _ := slice("windows")
	boardsBase, sectors, _ := slice("boards")
	hitsBase, _, _ := slice("hits")
	work, lastOut, wrapped := place(Return("work")), AllocLocal(8), AllocLocal(8)
	window, out, done, compared := load(windowsBase), load(foundBase), GP64(), GP64()
	t := load(foundCap)
	LEAQ(word(out, t).Offset(-8*(findRound+1)), t) // so that one word is always spare
	MOVQ(t, lastOut)
	MOVQ(foundLen, t)
	LEAQ(word(out, t), out)
	XORL(done.As32(), done.As32())
	MOVQ(done, work)
	set.beginFinding()
	JMP(label("next"))

	Label("window")
	MOVL(U32(windowWork), compared.As32())
	from, to := load(at(window, windowZ)), load(at(window, windowDZ))
	SUBQ(to, from)
	ADDQ(to, to)
	set.setZ(from, to)
	MOVQ(at(window, windowPhi), from)
	MOVQ(at(window, windowDPhi), to)
	SUBQ(to, from)
	ANDL(U32(1<<phiBits-1), from.As32())
	LEAQ(Mem{Base: from, Index: to, Scale: 2}, to)

	Comment("What lies past a full turn is a second range.")
	Label("range")
	LEAQ(at(to, -1<<phiBits), t)
	MOVQ(t, wrapped)
	MOVL(U32(1<<phiBits), t.As32())
	CMPQ(to, t)
	CMOVQGT(t, to)
	board, last := load(from), GP64()
	LEAQ(at(to, -1), last)
	for _, phi := range []reg.GPVirtual{board, last} {
		IMULQ(sectors, phi)
		SHRQ(U8(phiBits), phi)
		SHLQ(U8(boardShift), phi)
		ADDQ(boardsBase, phi)
	}
	SUBQ(from, to)
	SHLQ(U8(phiShift), to)
	DECQ(to)
	SHLQ(U8(phiShift), from)
	set.setPhi(from, to)

	Label("board")
	MOVL(at(board, boardStamp), t.As32())
	CMPL(t.As32(), argument("stamp"))
	JNE(label("return"))
	MOVL(at(board, boardUnpaid), t.As32())
	MOVL(U32(0), at(board, boardUnpaid))
	ADDQ(t, work)
	hit, left := load32(at(board, boardFrom)), load32(at(board, boardCount))
	SHLQ(U8(3), hit)
	ADDQ(hitsBase, hit)
	Label("round")
	CMPQ(out, lastOut)
	JG(label("return"))
	set.find(hit, left, out, compared)
	ADDQ(U32(8*findRound), hit)
	SUBQ(U8(findRound), left)
	JG(label("round"))
	ADDQ(U8(1<<boardShift), board)
	CMPQ(board, last)
	JLE(label("board"))
	XORL(from.As32(), from.As32())
	MOVQ(wrapped, to)
	TESTQ(to, to)
	JG(label("range"))

	ADDQ(compared, work)
	MOVQ(out, t)
	SUBQ(foundBase, t)
	SHRQ(U8(3), t)
	MOVQ(t, word(load(endsBase), done))
	INCQ(done)
	ADDQ(U8(windowBytes), window)
	Label("next")
	CMPQ(done, windowsLen)
	JL(label("window"))
	Label("return")
	Store(done, Return("done"))
	VZEROUPPER()
	RET()
}

// firstBits is a register whose low min(n, 64) bits are set, for n from 0.
func firstBits(n reg.GPVirtual) reg.GPVirtual {
	bits, count := load(I32(-1)), load(U32(64))
	CMPQ(n, count)
	CMOVQLT(n, count)
	BZHIQ(count, bits, bits)
	return bits
}

// advance moves out past a word for each set bit.
func advance(out, bits reg.GPVirtual) {
	POPCNTL(bits.As32(), bits.As32())
	LEAQ(word(out, bits), out)
}
