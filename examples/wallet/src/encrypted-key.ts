// The seed is stored only under AES-256-GCM, with a key from the password. It is decrypted for one signature at a time.

import { createSigner, type Signer } from "@proofrelay/client";

/** OWASP's recommendation for PBKDF2 with SHA-256. */
const ITERATION_COUNT = 600_000;
const SALT_SIZE = 16;
const NONCE_SIZE = 12;

export interface EncryptedKey {
  publicKey: Uint8Array<ArrayBuffer>;
  iterationCount: number;
  salt: Uint8Array<ArrayBuffer>;
  nonce: Uint8Array<ArrayBuffer>;
  ciphertext: ArrayBuffer;
}

export async function encryptKey(seed: Uint8Array, password: string): Promise<EncryptedKey> {
  const [salt, nonce] = [SALT_SIZE, NONCE_SIZE].map((size) => crypto.getRandomValues(new Uint8Array(size)));
  const fields = { publicKey: Uint8Array.from(createSigner(seed).publicKey), iterationCount: ITERATION_COUNT, salt, nonce };
  return { ...fields, ciphertext: await crypto.subtle.encrypt(describeCipher(fields), await deriveKey(fields, password), Uint8Array.from(seed)) };
}

export async function decryptKey(key: EncryptedKey, password: string): Promise<Signer> {
  const seed = await crypto.subtle.decrypt(describeCipher(key), await deriveKey(key, password), key.ciphertext).catch(() => {
    throw new Error("the password is wrong");
  });
  return createSigner(new Uint8Array(seed));
}

function describeCipher({ nonce, publicKey }: Omit<EncryptedKey, "ciphertext">): AesGcmParams {
  return { name: "AES-GCM", iv: nonce, additionalData: publicKey };
}

async function deriveKey({ salt, iterationCount }: Omit<EncryptedKey, "ciphertext">, password: string): Promise<CryptoKey> {
  // Keyboards encode one accented letter in different ways.
  const material = await crypto.subtle.importKey("raw", new TextEncoder().encode(password.normalize("NFKC")), "PBKDF2", false, ["deriveKey"]);
  return crypto.subtle.deriveKey({ name: "PBKDF2", hash: "SHA-256", salt, iterations: iterationCount }, material, { name: "AES-GCM", length: 256 }, false, ["encrypt", "decrypt"]);
}
