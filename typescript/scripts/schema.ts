import openapi, { astToString } from "openapi-typescript";

export const SCHEMA_FILE = new URL("../src/schema.ts", import.meta.url);

/** The types of the OpenAPI document that a gateway serves. */
export async function schemaOf(gateway: string): Promise<string> {
  const types = await openapi(new URL("/openapi.json", gateway), {
    rootTypes: true,
    rootTypesNoSchemaPrefix: true,
    defaultNonNullable: false,
  });
  return `// Generated from /openapi.json by \`npm run generate\`. Do not edit.\n\n${astToString(types)}`;
}
