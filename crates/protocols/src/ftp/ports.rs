//! The port on which one end says that it awaits a transfer.

use crate::lines::number;

/// In `h1,h2,h3,h4,p1,p2`, as PORT and a reply to PASV give it.
pub(super) fn of_list(text: &[u8]) -> Option<u16> {
    let mut parts = text.split(|&byte| byte == b',').skip(4).map(leading_number);
    let [high, low] = [parts.next()??, parts.next()??].map(u8::try_from);
    Some(u16::from_be_bytes([high.ok()?, low.ok()?]))
}

/// In `|family|address|port|`, as EPRT and a reply to EPSV give it.
pub(super) fn of_fields(text: &[u8]) -> Option<u16> {
    leading_number(text.split(|&byte| byte == b'|').nth(3)?)?.try_into().ok()
}

fn leading_number(text: &[u8]) -> Option<u64> {
    let text = text.trim_ascii_start();
    number(&text[..text.iter().take_while(|byte| byte.is_ascii_digit()).count()], 10)
}
