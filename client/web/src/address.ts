/** An address ends with 56 characters of base32, of which the last 5 hold the checksum and one bit of the key. */
function getKey(address: string): string {
  return address.slice(-56, -5);
}

/** Tells whether two canonical addresses belong to one private key, although their homes may differ. */
export function hasSameKey(first: string, second: string): boolean {
  return getKey(first) === getKey(second);
}
