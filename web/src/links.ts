// A link keeps its data in the fragment, which a browser does not send to the server.

export interface Link {
  /** It may include a portal link. */
  invitation?: string;
  portals?: string;
  address?: string;
  name?: string;
}

/** Accepts whole links or their fragments, also inside other text. */
export function parseLink(text: string): Link {
  const fields = new URLSearchParams(Array.from(text.matchAll(/#([^\s#]*)/g), (match) => match[1]).join("&"));
  const [invitation, portals, address, name] = ["join", "portals", "address", "name"].map((key) => fields.get(key) ?? undefined);
  return { invitation, portals, address, name };
}

export function formatContactLink(address: string, name: string): string {
  return new URL(`./#${new URLSearchParams({ address, name })}`, location.href).href;
}
