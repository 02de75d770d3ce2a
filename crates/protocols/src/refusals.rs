//! Tells from its words whether a refusal of FTP or mail has judged any credentials.

use crate::lines::is_one_of;

/// By these words it says that the server wants TLS, or is full.
const NO_VERDICT: &str = "TLS SSL STARTTLS STLS FTPS FTPES encryption encrypted secure insecure layer cleartext plaintext maximum many busy";
/// By these it blames the credentials, whatever else it says.
const BLAME: &str =
    "incorrect invalid wrong bad unknown attempts tries failures AUTHENTICATIONFAILED";
/// With one of these, a login that "failed" was turned away unjudged.
const DEMAND: &str = "required requires must clients connections";

/// Some servers repeat the user's name, which may hold any word.
pub(crate) fn is_turned_away(refusal: &[u8], user: &[u8]) -> bool {
    fn words(text: &[u8]) -> impl Iterator<Item = &[u8]> {
        text.split(|byte| !byte.is_ascii_alphanumeric()).filter(|word| word.len() >= "TLS".len())
    }
    let is_in_name = |word: &[u8]| words(user).any(|part| part.eq_ignore_ascii_case(word));
    let says = |list| words(refusal).any(|word| is_one_of(word, list) && !is_in_name(word));
    says(NO_VERDICT) && !says(BLAME) && (!says("failed") || says(DEMAND))
}
