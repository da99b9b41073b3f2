package crypt

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
)

// MaxGroupPlaintextSize bounds the plaintext of a GroupKey.
const MaxGroupPlaintextSize = 8 * aes.BlockSize

type block = [aes.BlockSize]byte

// GroupKey is SIV like SIVKey, over AES-128: CMAC (RFC 4493) for the IV, and CTR mode. It seals the handles
// in every frame, and is several times faster on short plaintexts. Its key schedules are on the heap, so it is
// only for a key that names no phone. It is not safe for concurrent use.
type GroupKey struct {
	authentication, encryption, permutation cipher.Block
	// subkeys are CMAC's, for a complete and for a padded last block.
	subkeys [2]block
	// blocks is the operand of the ciphers, whose interface would move a local variable to the heap. It is
	// zero between calls.
	blocks [MaxGroupPlaintextSize / aes.BlockSize]block
}

// NewGroupKey expands secret.
func NewGroupKey(secret *Key) GroupKey {
	k, permutationKey := newGroupKey(secret.Derive("group key", nil)), secret.Derive("block key", nil)
	k.permutation = must(aes.NewCipher(permutationKey[:KeySize/2]))
	return k
}

func newGroupKey(halves Key) GroupKey {
	k := GroupKey{authentication: must(aes.NewCipher(halves[:KeySize/2])), encryption: must(aes.NewCipher(halves[KeySize/2:]))}
	base := make([]byte, aes.BlockSize)
	defer clear(base)
	k.authentication.Encrypt(base, base)
	k.subkeys[0] = doubleBlock(block(base))
	k.subkeys[1] = doubleBlock(k.subkeys[0])
	return k
}

// doubleBlock multiplies by x in GF(2^128).
func doubleBlock(value block) block {
	high, low := binary.BigEndian.Uint64(value[:]), binary.BigEndian.Uint64(value[8:])
	binary.BigEndian.PutUint64(value[:], high<<1|low>>63)
	binary.BigEndian.PutUint64(value[8:], low<<1^high>>63*0x87)
	return value
}

// Seal appends the encryption of plaintext to destination, which must not overlap it. The result opens
// only with the same purpose.
func (k *GroupKey) Seal(destination []byte, purpose uint8, plaintext []byte) []byte {
	iv := k.computeIV(purpose, plaintext)
	return k.appendCounterMode(append(destination, iv[:]...), iv, plaintext)
}

// Open appends the plaintext of an authentic message to destination, which must not overlap it.
func (k *GroupKey) Open(destination []byte, purpose uint8, sealed []byte) ([]byte, bool) {
	if len(sealed) < SIVOverhead || len(sealed) > SIVOverhead+MaxGroupPlaintextSize {
		return nil, false
	}
	opened := k.appendCounterMode(destination, nonce(sealed), sealed[SIVOverhead:])
	return verifyIV(opened, len(destination), k.computeIV(purpose, opened[len(destination):]), sealed)
}

// ApplyKeystream encrypts or decrypts in place what follows the IV of sealed. It authenticates nothing.
func (k *GroupKey) ApplyKeystream(sealed []byte) {
	k.appendCounterMode(sealed[:SIVOverhead], nonce(sealed), sealed[SIVOverhead:])
}

func (k *GroupKey) computeIV(purpose uint8, plaintext []byte) nonce {
	mac := k.computeMAC(&block{purpose}, plaintext)
	return nonce(mac[:])
}

// computeMAC returns the CMAC of first and rest.
func (k *GroupKey) computeMAC(first *block, rest []byte) (mac block) {
	state := &k.blocks[0]
	*state = *first
	subkey := &k.subkeys[0]
	for len(rest) > 0 {
		k.authentication.Encrypt(state[:], state[:])
		size := subtle.XORBytes(state[:], state[:], rest)
		rest = rest[size:]
		if size < aes.BlockSize {
			state[size] ^= 0x80
			subkey = &k.subkeys[1]
		}
	}
	subtle.XORBytes(state[:], state[:], subkey[:])
	k.authentication.Encrypt(state[:], state[:])
	mac, *state = *state, block{}
	return mac
}

// appendCounterMode appends source, XORed with the encryptions of iv and a 32-bit counter from zero.
func (k *GroupKey) appendCounterMode(destination []byte, iv nonce, source []byte) []byte {
	start := len(destination)
	destination = append(destination, source...)
	stream := k.blocks[:(len(source)+aes.BlockSize-1)/aes.BlockSize]
	for index := range stream {
		stream[index] = block{aes.BlockSize - 1: byte(index)}
		copy(stream[index][:], iv[:])
	}
	for index := range stream {
		k.encryption.Encrypt(stream[index][:], stream[index][:])
	}
	for index := range stream {
		part := destination[start+index*aes.BlockSize:]
		subtle.XORBytes(part, part, stream[index][:])
	}
	clear(stream)
	return destination
}
