// Package linksetup authenticates neighboring routers to each other and gives each link its secret.
// Goroutines dial, accept and run Noise handshakes over TCP; an event loop then takes over each [Link].
//
// # Format
//
// The handshake is Noise_XK_25519_ChaChaPoly_SHA256 with the prologue mist-link/5 and the routers' certified keys in
// X25519 form. Each message starts with the bytes 80 04 and a 2-byte length. The third message and one reply carry
// optional fields and each end's Unix time (8), link index (2), X25519 key share (32) and certificate. A peer is
// accepted only if the signed view lists its key. A client that does not know the listener's key receives nothing, and
// a refused peer gets an empty reply.
//
// The link's secret is SHA-256 of the shares' X25519 result and the handshake hash. The labels link dialer and link
// listener derive each sender's first chain key from it, and link ratchet each next one. From each chain key, link
// cipher derives its epoch's XChaCha20-Poly1305 key, and link nonce the secret first 16 bytes of the nonces.
package linksetup
