package link

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
)

// The handshake, which docs/formats/link.md gives byte for byte:
//
//	caller   -> hello:  "KSTL", version u32 LE, 24 random bytes
//	listener -> hello, then HMAC-SHA256(key, "listener" | both hellos)
//	caller   -> HMAC-SHA256(key, "caller" | both hellos)
//
// Fresh randomness from each side defeats replay, and the labels stop one side's
// proof from being reflected as the other's.
const (
	preamble   = "KSTL\x01\x00\x00\x00"
	helloBytes = 32
)

// ErrWrongKey means that the peer speaks the protocol but belongs to another
// cluster, or holds the other of the two keys.
var ErrWrongKey = errors.New("the peer holds a different key")

func newHello() []byte {
	hello := make([]byte, helloBytes)
	_, _ = rand.Read(hello[copy(hello, preamble):]) // never fails
	return hello
}

func readHello(r io.Reader) ([]byte, error) {
	hello := make([]byte, helloBytes)
	if _, err := io.ReadFull(r, hello); err != nil {
		return nil, err
	}
	if !bytes.HasPrefix(hello, []byte(preamble)) {
		return nil, fmt.Errorf("the peer does not speak link version 1: it began with %q", hello[:len(preamble)])
	}
	return hello, nil
}

func proof(key []byte, label string, callerHello, listenerHello []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(label))
	mac.Write(callerHello)
	mac.Write(listenerHello)
	return mac.Sum(nil)
}

func expectProof(r io.Reader, want []byte) error {
	got := make([]byte, len(want))
	if _, err := io.ReadFull(r, got); err != nil {
		return err
	}
	if !hmac.Equal(got, want) {
		return ErrWrongKey
	}
	return nil
}

// call is the dialling side. Like answer, it reads no byte past the handshake.
func call(conn io.ReadWriter, key, mine []byte) error {
	if _, err := conn.Write(mine); err != nil {
		return err
	}
	theirs, err := readHello(conn)
	if err != nil {
		return err
	}
	if err := expectProof(conn, proof(key, "listener", mine, theirs)); err != nil {
		return err
	}
	_, err = conn.Write(proof(key, "caller", mine, theirs))
	return err
}

// answer is the listening side.
func answer(conn io.ReadWriter, key, mine []byte) error {
	theirs, err := readHello(conn)
	if err != nil {
		return err
	}
	if _, err := conn.Write(append(bytes.Clone(mine), proof(key, "listener", theirs, mine)...)); err != nil {
		return err
	}
	return expectProof(conn, proof(key, "caller", theirs, mine))
}
