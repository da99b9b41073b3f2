// A link keeps its data in the fragment, which a browser does not send to the server.

export interface Link {
  invitation?: string;
  address?: string;
  name?: string;
}

/** Accepts a whole link or its fragment, also inside other text. */
export function parseLink(text: string): Link {
  const fields = new URLSearchParams(/#(\S*)/.exec(text)?.[1]);
  return { invitation: fields.get("join") ?? undefined, address: fields.get("address") ?? undefined, name: fields.get("name") ?? undefined };
}

export function formatContactLink(address: string, name: string): string {
  return new URL(`./#${new URLSearchParams({ address, name })}`, location.href).href;
}
