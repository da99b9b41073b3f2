// A link keeps its data in the fragment, which a browser does not send to the server.

export interface Link {
  /** It may include a portal link. */
  invitation?: string;
  portals?: string;
  address?: string;
  name?: string;
}

/** A fragment ends with a letter or a digit, and so excludes the punctuation, brackets, emoji and direction marks after a link. */
const fragmentPattern = /#([^\s#<>"]*[\p{L}\p{M}\p{N}])/gu;

/** Accepts whole links or their fragments, also inside other text. */
export function parseLink(text: string): Link {
  const fields = new URLSearchParams(Array.from(text.matchAll(fragmentPattern), (match) => match[1]).join("&"));
  const [invitation, portals, address, name] = ["join", "portals", "address", "name"].map((key) => fields.get(key) ?? undefined);
  return { invitation, portals, address, name };
}

export function formatContactLink(address: string, name: string): string {
  const fragment = String(new URLSearchParams({ address, name })).replace(/[-.*_]$/, (last) => `%${last.charCodeAt(0).toString(16)}`); // As in "Jr."
  return new URL(`./#${fragment}`, location.href).href;
}
