package timing

// SentRefusalRetention is how long after a callee's refusal a copy of that invite can arrive, if the caller has received the refusal.
const SentRefusalRetention = 2 * (MaxFrameLifetime + FenceMargin)
