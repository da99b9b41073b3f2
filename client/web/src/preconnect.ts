const webSocketProtocol = "mist.v1";
/** A phone keeps two attachments. */
const portalCount = 2;

/** Opens WebSockets to a random pair of `portalURLs`. A fixed pair would let a portal link two starts. */
export function openPreconnections(portalURLs: readonly string[]): WebSocket[] {
  const remainingURLs = [...portalURLs];
  const randomValues = crypto.getRandomValues(new Uint32Array(Math.min(portalCount, remainingURLs.length)));
  return Array.from(randomValues, (value) => new WebSocket(remainingURLs.splice(value % remainingURLs.length, 1)[0] as string, webSocketProtocol));
}
