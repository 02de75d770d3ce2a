//! Tells from its words whether a refusal of FTP or mail has judged any credentials.

const LONGEST_WORD: &[u8] = b"authenticationfailed";

/// What a word says of a refusal.
#[derive(Clone, Copy)]
enum Sense {
    /// The server wants TLS, or is full.
    NoVerdict,
    /// It blames the credentials, whatever else it says.
    Blame,
    Failed,
    /// With one of these, a login that "failed" was turned away unjudged.
    Demand,
}

impl Sense {
    fn of(word: &[u8]) -> Option<Self> {
        let mut room = [0; LONGEST_WORD.len()];
        let lower = room.get_mut(..word.len())?;
        lower.iter_mut().zip(word).for_each(|(lower, byte)| *lower = byte.to_ascii_lowercase());
        match &*lower {
            b"tls" | b"ssl" | b"starttls" | b"stls" | b"ftps" | b"ftpes" | b"encryption"
            | b"encrypted" | b"secure" | b"insecure" | b"layer" | b"cleartext" | b"plaintext"
            | b"maximum" | b"many" | b"busy" => Some(Self::NoVerdict),
            b"incorrect" | b"invalid" | b"wrong" | b"bad" | b"unknown" | b"attempts" | b"tries"
            | b"failures" | LONGEST_WORD => Some(Self::Blame),
            b"failed" => Some(Self::Failed),
            b"required" | b"requires" | b"must" | b"clients" | b"connections" => Some(Self::Demand),
            _ => None,
        }
    }
}

/// Some servers repeat the user's name, which may hold any word.
pub(crate) fn is_turned_away(refusal: &[u8], user: &[u8]) -> bool {
    fn words(text: &[u8]) -> impl Iterator<Item = &[u8]> {
        text.split(|byte| !byte.is_ascii_alphanumeric()).filter(|word| word.len() >= "TLS".len())
    }
    let is_in_name = |word: &[u8]| words(user).any(|part| part.eq_ignore_ascii_case(word));
    let mut said = [false; 4];
    for word in words(refusal) {
        Sense::of(word).filter(|_| !is_in_name(word)).inspect(|&sense| said[sense as usize] = true);
    }
    let says = |sense: Sense| said[sense as usize];
    says(Sense::NoVerdict) && !says(Sense::Blame) && (!says(Sense::Failed) || says(Sense::Demand))
}
