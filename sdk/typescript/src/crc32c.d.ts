/** The package declares this interface only for CRC-32. */
declare module "crc-32/crc32c.js" {
  const crc32c: typeof import("crc-32");
  export default crc32c;
}
