export function encodeBase64(bytes: Uint8Array): string {
  const chunkSize = 8192; // A call takes a limited number of arguments.
  let text = "";
  for (let offset = 0; offset < bytes.length; offset += chunkSize) {
    text += Reflect.apply(String.fromCharCode, undefined, bytes.subarray(offset, offset + chunkSize));
  }
  return btoa(text);
}

/** Accepts the standard and the URL-safe alphabet. */
export function decodeBase64(text: string): Uint8Array<ArrayBuffer> {
  return Uint8Array.from(atob(text.replaceAll("-", "+").replaceAll("_", "/")), (character) => character.charCodeAt(0));
}
