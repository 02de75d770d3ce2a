//! AES-256-GCM in place, by the fastest library that this processor can run.

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

pub const TAG_BYTES: usize = 16;
pub const NONCE_BYTES: usize = 12;

pub type Tag = [u8; TAG_BYTES];

pub enum Gcm {
    /// Twice as fast where it has AVX-512, and many times as fast at authenticating alone.
    #[cfg(target_arch = "x86_64")]
    Graviola(Box<graviola::aead::AesGcm>),
    Ring(Box<LessSafeKey>),
}

impl Gcm {
    pub fn new(key: &[u8; 32]) -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("aes")
            && is_x86_feature_detected!("pclmulqdq")
            && is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("adx")
            && is_x86_feature_detected!("bmi1")
        {
            return Self::Graviola(Box::new(graviola::aead::AesGcm::new(key)));
        }
        Self::portable(key)
    }

    fn portable(key: &[u8; 32]) -> Self {
        let key = UnboundKey::new(&AES_256_GCM, key).expect("the key has 256 bits");
        Self::Ring(Box::new(LessSafeKey::new(key)))
    }

    /// The tag also covers `clear`.
    pub fn encrypt(&self, nonce: [u8; NONCE_BYTES], clear: &[u8], text: &mut [u8]) -> Tag {
        let mut tag = Tag::default();
        match self {
            #[cfg(target_arch = "x86_64")]
            Self::Graviola(key) => key.encrypt(&nonce, clear, text, &mut tag),
            Self::Ring(key) => {
                let nonce = Nonce::assume_unique_for_key(nonce);
                let made = key.seal_in_place_separate_tag(nonce, Aad::from(clear), text);
                tag.copy_from_slice(made.expect("a text is under 64 GiB").as_ref());
            }
        }
        tag
    }

    /// `tagged` ends in the tag. `None` if anything has been changed.
    pub fn decrypt<'a>(
        &self,
        nonce: [u8; NONCE_BYTES],
        clear: &[u8],
        tagged: &'a mut [u8],
    ) -> Option<&'a mut [u8]> {
        match self {
            #[cfg(target_arch = "x86_64")]
            Self::Graviola(key) => {
                let (text, tag) = tagged.split_last_chunk_mut::<TAG_BYTES>()?;
                key.decrypt(&nonce, clear, text, tag).ok().map(|()| text)
            }
            Self::Ring(key) => {
                let nonce = Nonce::assume_unique_for_key(nonce);
                key.open_in_place(nonce, Aad::from(clear), tagged).ok()
            }
        }
    }
}

#[test]
fn both_libraries_agree() {
    let ciphers = [Gcm::new(&[7; 32]), Gcm::portable(&[7; 32])];
    for len in (0..600).chain([4_096, 70_001]) {
        let text = Vec::from_iter((0..len).map(|at: usize| (at * 31) as u8));
        let [mut one, mut other] = ciphers.each_ref().map(|cipher| {
            let mut tagged = text.clone();
            let tag = cipher.encrypt([3; NONCE_BYTES], &text[len / 3..], &mut tagged);
            [&tagged[..], &tag].concat()
        });
        assert_eq!(one, other);
        for (cipher, tagged) in ciphers.iter().zip([&mut one, &mut other]) {
            assert!(
                cipher.decrypt([4; NONCE_BYTES], &text[len / 3..], &mut tagged.clone()).is_none()
            );
            assert_eq!(cipher.decrypt([3; NONCE_BYTES], &text[len / 3..], tagged).unwrap(), text);
        }
    }
}
