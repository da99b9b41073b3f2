package handle

import "github.com/vanterra/mist/internal/protocol/crypt"

// KeyRequest is the arguments of Keyring.Decapsulate.
type KeyRequest struct {
	Generation    uint8
	Encapsulation crypt.Encapsulation
	Label         string
}

// Decapsulation is a call of Keyring.Decapsulate that any goroutine can run. It holds a private key, so its owner must erase it.
type Decapsulation struct {
	request         KeyRequest
	privateKey      crypt.PrivateKey
	key             crypt.LayerKey
	hasRun, isValid bool
}

// PrepareDecapsulation overwrites prepared. It fails for a generation that the keyring lacks.
func (k *Keyring) PrepareDecapsulation(prepared *Decapsulation, request KeyRequest) bool {
	index := k.findGeneration(request.Generation)
	if index >= 0 {
		*prepared = Decapsulation{request: request, privateKey: *k.keys[index].privateKey}
	}
	return index >= 0
}

// Run returns what Keyring.Decapsulate would have returned at the time of PrepareDecapsulation.
func (d *Decapsulation) Run() (crypt.LayerKey, bool) {
	d.key, d.isValid = d.privateKey.Decapsulate(d.request.Encapsulation, d.request.Label)
	d.hasRun = true
	return d.key, d.isValid
}

// DecapsulateOrReuse is Decapsulate. It costs nothing if earlier, which may be nil, has run for request with the key that the keyring still holds.
func (k *Keyring) DecapsulateOrReuse(request KeyRequest, earlier *Decapsulation) (crypt.LayerKey, bool) {
	index := k.findGeneration(request.Generation)
	if earlier != nil && earlier.hasRun && earlier.request == request && index >= 0 && earlier.privateKey.Public == k.keys[index].privateKey.Public {
		return earlier.key, earlier.isValid
	}
	return k.Decapsulate(request.Generation, request.Encapsulation, request.Label)
}
