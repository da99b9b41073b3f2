package crypt

import "crypto/aes"

// A transit group must pass on a box or a reply handle at its original length. It adds its routing data by replacing spare bytes,
// and enciphers that data in one block with the IV. A changed bit then selects an unrelated route, so nobody can search for the
// route by changing single bits.

// Block is the operand of a permutation.
type Block = [aes.BlockSize]byte

// SpareSize is the number of bytes at the end of the IV of SealWithSpare that are zero.
const SpareSize = 3

// SealWithSpare is Seal for a key that seals one plaintext. A forgery succeeds with probability 2^-72.
func (k *LayerKey) SealWithSpare(destination, plaintext []byte) []byte {
	key := k.hashInput(counterEncryption, nil)
	return key.appendSealed(destination, k.computeShortIV(plaintext), plaintext)
}

// OpenWithSpare is the inverse of SealWithSpare. The spare bytes must be zero.
func (k *LayerKey) OpenWithSpare(destination, sealed []byte) ([]byte, bool) {
	key := k.hashInput(counterEncryption, nil)
	opened := key.appendUnverified(destination, sealed)
	return verifyIV(opened, len(destination), k.computeShortIV(opened[len(destination):]), sealed)
}

func (k *LayerKey) computeShortIV(plaintext []byte) nonce {
	iv := k.computeIV(Uplink, plaintext)
	clear(iv[len(iv)-SpareSize:])
	return iv
}

// EncryptBlock applies AES-128 under a derived key.
func (k *LayerKey) EncryptBlock(value Block) Block {
	key := k.Derive("block key", nil)
	must(aes.NewCipher(key[:])).Encrypt(value[:], value[:])
	return value
}

// DecryptBlock is the inverse of EncryptBlock.
func (k *LayerKey) DecryptBlock(value Block) Block {
	key := k.Derive("block key", nil)
	must(aes.NewCipher(key[:])).Decrypt(value[:], value[:])
	return value
}

// EncryptBlock applies AES-128 under a key that Seal does not use.
func (k *GroupKey) EncryptBlock(value Block) Block {
	return k.permuteBlock(k.permutation.Encrypt, value)
}

// DecryptBlock is the inverse of EncryptBlock.
func (k *GroupKey) DecryptBlock(value Block) Block {
	return k.permuteBlock(k.permutation.Decrypt, value)
}

func (k *GroupKey) permuteBlock(permute func(destination, source []byte), value Block) (result Block) {
	state := &k.blocks[0]
	*state = value
	permute(state[:], state[:])
	result, *state = *state, Block{}
	return result
}
