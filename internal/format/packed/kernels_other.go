//go:build !amd64 || purego

package packed

func survey(words []byte, phi uint64) (plain, edges uint64) { return surveyPortably(words, phi) }

func squeeze(out, words []byte, phi uint64, w widths) { squeezePortably(out, words, phi, w) }

func expand(words, in []byte, phi uint64, w widths) { expandPortably(words, in, phi, w) }
